# A create merged into a record whose delete had not applied

**Found by** a model testing the tablet library, as a lead.

**How it showed.** An app deleted a record, and created one with its id in a region that it had once left. The delete was withdrawn, or met a conflict. The create then followed the old redirect, and merged into the old record with no problem.

**Cause.** The create waited for the delete, but nothing noted how that had ended.

**Fix.** When a delete leaves the queue unsaved, later creates of its id in other regions are marked not to follow (`groundCreates`). One that meets a redirect is the problem `moved`, with its content. One that meets none applies.

**Cost.** One pass over the unanswered edits in a transaction that takes a delete back.

**Test.** `TestCreateDoesNotFollowARecordWhoseDeleteDidNotApply` fails without the fix. `TestCreateOfANamesakeAppliesWhenADeleteIsWithdrawn` guards the other side.
