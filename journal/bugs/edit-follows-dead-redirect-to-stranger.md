# An edit of a deleted record landed on another with its id

**Found by** a model testing the tablet library.

**How it showed.** Pole 7 moved from east to west and was deleted, and west got another pole 7. A tablet's offline edit of the first was sent on to west, and applied to the second with no problem shown. An overwriting delete destroyed it.

**Cause.** Only creates checked whether a redirect's record had ended. And a call that followed a redirect did not say so, though it can reach the new region days after the answer.

**Fix.** Every edit's redirect is followed first, and dropped if its record has been deleted. The office's read follows it too.
A call that is sent on names the region that it was made for, the one that answered `moved`, and that answer's position. If the record has since been deleted in the target, or the id has ever ended there and has come from that region again, the target answers `moved` to the first region. There the call gets what it would have got if it had come only now.

**Rejected.** Answering `deleted` in the target: the conflict would stand beside the stranger, where `--keep lost` would reach it, and a create belongs in its own region.
A first version sent a call back after any later move of its id, also of its own record. The fault tests' checker rightly took that for a wrong `moved`.

**Cost.** An edit whose record the leader has not read ahead costs one more lookup: plain puts, imported rows, and edits that meet a conflict. An edit at a redirect waits for the shards on the trail. Not timed. A tablet of 0.3.0 names no redirect, so for it the time between the answer and the second sending stays open.

**Tests.** `TestARedirectLeadsToItsOwnRecord/no_edit_is_sent_on_to_a_stranger`, `TestACallThatFollowsItsRecordReachesNoOther`.
