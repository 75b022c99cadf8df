# An old node saves writes until it hears of the restore

**Found by** the model that fixed [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md), as what that left.

**How it shows.** After a restore from a backup by hand, an old node is started against the runbook. An office program reaches it before any tablet does, and gets 200.

**Cause.** Its disk and all that reaches it are as after a power cut.

**Narrowed.** A cluster that ran on out of the operator's reach took the restore for a rehearsal. [The release now needs the operator's word](../takeover.md#machines-that-do-not-answer), unless a firewall refuses the connections in the nodes' name. A revocation that it takes [before the release is noticed](release-undoes-revocation-in-backup.md), and a later one is lost like a write.

**A limit, for a node that has not heard.** The only refusal is to serve nothing after any outage until an operator says so. The restored nodes could call the old addresses for ever, which would shorten the time but not end it, and those addresses pass to other machines.

**Confirmed for 0.7.0 by a second reader (a model),** from `cluster/takeover.go`. The reader also weighed a note in the backup's place that a starting node must read first. A backup by hand has no such place, and a broken share would keep a sound cluster from starting.

## What is still open

The reader did not confirm the other half, which is now the known issue *old-cluster-passes-for-down*. It was found by reading, and has no script.
If a firewall refuses the operator's connections in the name of a running cluster, the release needs no flag. That cluster was in service at the restore, so it goes on even after a tablet has brought it the proof.

**The remedy** is a safe refusal: `tablets release` always demands `--replace` or `--rehearsal`. Every old node then stops when it hears, and [a rehearsal stops none](undeclared-rehearsal-stops-cluster.md). [It was rejected](../takeover.md#machines-that-do-not-answer) because runbooks would need the flag, which is a cost, and no proof that it cannot be done.
