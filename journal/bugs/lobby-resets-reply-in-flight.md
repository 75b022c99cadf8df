# With thousands of idle connections, the end of a slow reply was cut off

**Found by** a model testing the fixes of memory.

**How it showed.** An office program on a slow link got a reset before the end of 64 kB, while 2,600 syncs left their connections idle.

**Cause.** A connection counts as idle once its reply's end is with the kernel. The lobby made room with a reset, which discards that. This came with the lobby.

**Fix.** It closes such a connection in the ordinary way. Stalled requests are still reset.

**Cost.** The kernel keeps what is unsent, within its own limits.

**Test.** `TestAnEvictedConnectionStillDeliversItsReply`, which fails without the fix.
