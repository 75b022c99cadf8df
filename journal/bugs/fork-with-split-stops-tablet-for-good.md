# After a fork in which a table was split on both sides, a tablet never synced it again

**Found by** a model testing the core.

**How it showed.** Every sync failed with `record "p5" lies outside the group`. The tablet went on showing the lost history, and did not offer its lost edit.

**Cause.** Both histories gave the halves the same numbers, with other ranges. The server sends no range for a group that the tablet holds, so the repair's snapshot failed like the log before it. No sign of a fork showed.

**Fix.** A failed repair of a group of the present epoch is a sign of a fork. In its new epoch the tablet names its groups by range and digest, and offers its retained edits. The mark of a repair is stored, so this also works if each sync gets only one download through. A tablet that is stuck already has the mark, and recovers in its next sync.

**Rejected.** Sending the range with every snapshot: it would save one download after a fork, and help only against servers of this release.

**Cost.** A group whose repair fails for another reason makes the tablet offer its retained edits once more, which changes nothing.

**Test.** `TestATabletFollowsAForkInWhichItsTableWasSplitElsewhere`.
