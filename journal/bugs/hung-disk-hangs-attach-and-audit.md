# One hung disk hangs `office attach` and `audit` for good

**Found by** a model testing the operator's tools.

**How it showed.** The disk of the profile's first node stopped answering. Neither command had ended after 150 s, although the other two nodes were sound.

**Cause.** The node went on sending an upload's heartbeats while the upload waited for its disk, so no client left it. It read its audit log with no deadline.

**Fix.** An upload that stands still for 3 s has the node try a synced write. Once that has waited 10 s, the upload is refused with `unavailable`, and the client goes to another node. A slow link or bucket does not delay the trial, so it refuses nothing, and neither does a node that is alone. Staged content takes the same route.
The audit route gives up after 10 s, and `audit` names that node and shows the others' entries.

**Cost.** One small synced write every 3 s on a node while an upload there stands still. [`/readyz` goes by the same trial](readyz-passes-hung-disk.md).

**Tests.** `TestAnUploadLeavesANodeWhoseDiskHangs`, which fails without the fix, and `TestAReaderIsToldThatTheAuditFileHangs`.
