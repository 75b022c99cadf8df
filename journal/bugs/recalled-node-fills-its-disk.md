# A full node that returns can fill its disk and exit

**Found by** an independent tester (a model), in the fix of [full-node-does-not-come-back](full-node-does-not-come-back.md).

**How it showed.** A node had left with 14 MiB free, and missed 50 MB. A peer was down for 8 s. The node returned, ran out of space while catching up, and exited. Nothing was lost.

**Cause.** It returned whatever it had missed, and left again only at its next look at the disk. A node that was started on a low disk caught up just as blindly.

**Fix.** A follower counts the entries that its store has yet to flush. It takes an append only if twice all those leave an eighth of the reserve, and its leader sends the rest again (`replica/unflushed.go`). At half of that it flushes and measures the disk, so the estimate refuses nothing for long that fits. Appends of up to 64 KiB always pass, so that full disks stop no election. An entry that is not committed yet may use the last eighth too, since reads wait for it.

**Cost.** One more sum for each append. A node flushes early once its free space is under four times its unflushed entries. If what it has missed does not fit, reads wait for the peer, as they did once it had exited.

**Tests.** `TestANodeCatchesUpOnlyAsFarAsItsDiskHasRoom`, which fails without the check, and `TestFullDisksStillElectALeader`.
