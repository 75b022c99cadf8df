# A move took the id of a record that had left

**Found by** a model testing release 0.3.0.

**How it showed.** Pole 7 moved from east to west, and south's pole 7 to east. An offline edit of the first landed on the second.

**Cause.** Every arrival replaced a redirect, whichever record had left it.

**Fix.** The target first follows the redirect. The record is taken in if the trail leads to the move's source or to no record, and otherwise the move is `id_taken`. If the trail ends at a record that is leaving by an earlier move, which may be this record's last one, the arrival waits. The decision checks that the redirect is still the one that was followed.
A 0.1.0 tablet's first step cannot be judged, so it remembers the redirect that it has replaced. Its second step is `id_taken` if that was another record's, and the redirect is put back.

**Rejected.** An identity for each record: stored redirects have none, and a two-step move cannot carry one.

**Cost.** A move to a region with a redirect takes one commit for each region on the trail. Not timed. Between a 0.1.0 tablet's two steps, edits still land on its copy; they are kept as a conflict.

**Test.** `TestARedirectLeadsToItsOwnRecord`.
