# Requests, the office's needs and cutoffs, each beside one other feature

**Found by** a tester, who read the code behind each promise and paired it with restores, forks, shared tablets and renamed users. No release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a fork, `resync` failed for good, with the advice to run `resync` | The connector stored the tablets' epoch, and compared it with the office's, which counts forks too | It stores both | `TestTheOfficeHearsOfAFork` |
| A restored PostgreSQL applied a request that it had refused, and its retry: 18 hours for 9 | Refusals were recovered only for requests from the feed. This one was in the backup's `grouplog.waiting` | Those get theirs first | `TestARefusalStandsIfItsRequestWasWaitingInPostgresBackup` |
| A verdict was published before its row, which lets a tablet drop the request too early | A copy of the verdicts overtook the stream, by as much as that was behind | Each page waits for the stream, at the cost of one commit | `TestACopyOfTheVerdictsWaitsForTheRowsThatAreStillInTheStream` |
| A request's hours left the view once it was sent | Requests were laid only over a record without ordinary edits. Another user had one queued from before the type was published | They lie over those too | `TestARequestIsShownOverAnEditFromBeforeItsTypeWasPublished` |
| A tablet that had lost the right to one table of needs took no more needs from any | The office's needs were replaced only all together | Each remembers its source, and is replaced with that | `TestOneRosterThatCannotBeReadHoldsUpNoOther` |
| `revoke --before` left a user's token under a former name working, and took a misspelt name in silence | Cutoffs were left out of the search for [lasting ids](../renamed-users.md) | A cutoff's holder is the same cutoff of the id | `TestEarlierTokensAreRefusedUnderAFormerNameToo` |

**Wrong guess.** That a catch-up which is cut could stop at a state from before a request, after the tablet has stopped showing that on new rows. With 4 MB of log, and with a split in it, the cut half committed nothing.
