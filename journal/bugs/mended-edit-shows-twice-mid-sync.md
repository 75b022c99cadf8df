# An edit that a mended record holds shows twice during the first sync after `recover`

**Found by** the model that built [mending](../mended-edits.md), and in two [recorded runs](../recorded-recoveries.md).

**How it shows.** An absent user's add is in a record that has moved and returned. The next user's sync is cut after the table has come, and the sum is too high until a sync ends.

**Cause.** Reads lay the edit on the record until `Whereabouts` has said that it is there.

**Failed tries.** Two asked for the whereabouts again after the change of epoch: until the next `Hello`, and in the first request for tables. An absent user's edit is no stray until a probe has found its upload lost, and a reply has the whereabouts before its receipts. So both may have asked too early.

**Fix in part.** The request after such a probe asks, and its answer comes ahead of its tables. That costs a query of the store, and only after a restore.

**Test.** `TestTheRecordOfAnAbsentUsersLostEditIsAskedAfterAheadOfItsTable`, and the first script passed.

**Left.** A request asks after 64 records: with 320 edited, 16 still showed twice. An edit that the old copy lacked, since its sync was cut, is not marked while that copy shows. A tablet of 0.5.0 never asks, which the script now shows.

**Fixed in 0.7.0,** but for tablets of 0.5.0. The tables wait until every such record has been asked after. An add that the old copy lacks is marked as applied in the new epoch, which no test shows.
An edit that had followed its record is also asked after where it was saved, since that region has the mending. That was the case `followed-add-shows-twice-after-recover`.
The tests are `TestAllRecordsOfAnAbsentUsersLostEditsAreAskedAfterAheadOfTheirTable` and `TestALostEditThatHadFollowedItsRecordIsAskedAfterWhereItWasSaved`.
