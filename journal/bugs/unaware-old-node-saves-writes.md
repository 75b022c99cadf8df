# An old node saves writes until it hears of the restore

**Found by** the model that fixed [old-nodes-save-edits-after-restore](old-nodes-save-edits-after-restore.md), as what that left.

**How it shows.** After a restore from a backup by hand, an old node is started against the runbook. An office program reaches it before any tablet does, and gets 200.

**Cause.** Its disk and all that reaches it are as after a power cut.

**Narrowed.** A cluster that ran on out of the operator's reach took the restore for a rehearsal. [The release now needs the operator's word](../takeover.md#machines-that-do-not-answer), unless a firewall refuses the connections in the nodes' name. A revocation that it takes [before the release is noticed](release-undoes-revocation-in-backup.md), and a later one is lost like a write.

**Open.** The only refusal is to serve nothing after any outage until an operator says so. The restored nodes could call the old addresses for ever, which would shorten the time but not end it, and those addresses pass to other machines.
