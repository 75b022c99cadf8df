# `/readyz` answered 200 on a node whose disk hung

**Found by** a model testing the operator's tools, beside [the hanging upload](hung-disk-hangs-attach-and-audit.md).

**How it showed.** A load balancer kept sending clients to a node that could store nothing.

**Cause.** The node's health knew of the disk's free space, but not whether it answered.

**Fix.** It is a fault once a write of the Raft log, or the trial write of the files' folder, has waited 10 s. Each `/readyz` starts a trial and does not wait for it, so an idle node is judged too, and a slow disk does not slow the probe. `status` and `grouplog_ready` show the same fault.

**Cost.** At most one small synced write every 3 s on a node that is being probed. The first probe of an idle node cannot know yet.

**Test.** `TestANodeWhoseDiskHangsIsNotReady`, which fails without the fix.
