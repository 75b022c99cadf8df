# An old node saves writes until it hears of the restore

**Found by** the model that fixed [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md), as what that left.

**How it shows.** After a restore from a backup by hand, an old node is started against the runbook. An office program reaches it before any tablet does, and gets 200.

**Cause.** Its disk and all that reaches it are as after a power cut.

**Narrowed.** A cluster that ran on out of the operator's reach took the restore for a rehearsal. [The release now needs the operator's word](../takeover.md#machines-that-do-not-answer), unless a firewall refuses the connections in the nodes' name. A revocation that it takes [before the release is noticed](release-undoes-revocation-in-backup.md), and a later one is lost like a write.

**A limit, for a node that has not heard.** The only refusal is to serve nothing after any outage until an operator says so. The restored nodes could call the old addresses for ever, which would shorten the time but not end it, and those addresses pass to other machines.

**Confirmed for 0.7.0 by a second reader (a model),** from `cluster/takeover.go`. The reader also weighed a note in the backup's place that a starting node must read first. A backup by hand has no such place, and a broken share would keep a sound cluster from starting.

## A running cluster that passed for down

The reader did not confirm the other half, *old-cluster-passes-for-down*. If a firewall refused the operator's connections in the name of a running cluster, the release needed no flag. That cluster was in service at the restore, so it went on even after a tablet had brought it the proof.

**Fix.** [`tablets release` always demands `--replace` or `--rehearsal`](../takeover.md#the-word-always), and every old node stops when it hears of the first.

**Test.** `TestAnOldClusterThatSeemsDownNeedsTheOperatorsWord`, and `TestAnOldClusterThatRanOutOfReachStopsOnTheOperatorsWord` for one that was in service throughout.
