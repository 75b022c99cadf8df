# Cancelling Kotlin's `attach` did not end it while its stream blocked

**Found by** a model testing the other languages, as a lead.

**How it showed.** `cancelAndJoin`, and so `withTimeout`, waited for as long as the `InputStream` did. The same held for `addFile`.

**Cause.** The coroutine itself called `read`.

**Fix.** Each read runs apart from the caller, who drops the file and returns when it is cancelled. An interrupt was not used: it does not end the read of a pipe or a socket, and it closes a channel.

**Cost.** A switch of thread for each piece. The read that is left behind holds a thread until the stream gives bytes, which are dropped, or fails.

**Test.** "cancelling ends an attach whose stream is blocked", in Kotlin.
