# One hung disk hung the operator's commands

**Found by** a model testing the core. `node add` and `device revoke` never returned from the first node, and the device stayed in.

**Cause.** Every answer to a change, a refusal too, waited for the fsync of that node's audit log.

**Fix.** The answer waits for 3 s at most, and the entry still goes to the other nodes. The fsync is outside the file's lock, so it holds up no reader. The node still takes the command first, so each costs its timeouts. Holding and releasing a backup at such a node are unchanged.

**Cost.** An action at a node whose fsync takes over 3 s is answered before that node's copy of its entry is durable. Each entry also syncs the folder.

**Test.** `TestAnActionIsAnsweredAndSharedWhileTheAuditFileHangs`.
