# One hung disk stopped downloads of attachments at sound nodes

**Found by** an independent tester (a model). Release 0.5.0 has it.

**How it showed.** One disk of three hung. The sound node without a copy answered no download, though the other had every file, and the continuous backup made no point.

**Cause.** A node whose disk hangs stays connected. A reader waited without limit for its word on whether it had the file, and then for its bytes.

**Fix.** Silence for a second counts as having the file. A peer's copy that stands still for 2 s goes behind the others, and is tried again with twice the patience, so a thin link still serves. For 30 s that peer is neither asked nor tried first (`files/peercopies.go`).

**Cost.** Up to 2 s for the downloads that meet the hung node, twice a minute. A timer for each read from a peer.

**Not covered.** The hung node's own downloads wait for its disk.

**Test.** `TestSoundNodesSendAttachmentsWhileAHoldersDiskHangs`.

## Repairs

Repairs and `?recheck` still waited for every holder's answer, so one hung disk stopped the repair of all of a leader's files.

**Fix.** A holder answers with an error once its check of a file has stood still for 10 s, and at once while that check, or four, still wait. That is no word that the copy is lost. A pass takes such a node for one that is down, and is repeated after 5 s.

**Cost.** A goroutine and a timer for each check, not timed. The hung node's copies count until it is drained or stopped, and `status` names its fault.

**Test.** `TestRepairsGoOnWhileAHoldersDiskHangs`, which fails without the fix.
