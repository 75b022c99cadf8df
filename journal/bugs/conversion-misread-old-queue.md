# The conversion misread what 0.4.0 had left in a tablet's queue

**Found by** someone who had not written it, before release: by reading it beside 0.4.0, and with random stories whose first half the old library played.

| How it showed | Cause | Fix |
|---|---|---|
| Of two photos for one field, the later was dropped in silence, if an edit that had replaced both was withdrawn | The earlier photo joined the queue after the later one's call, and so was taken for an edit that replaces it | The old table still says whose edit that is |
| A record that the tablet had moved back showed in the region that it had left, or nowhere | 0.4.0 marked an arrival as following its record, and never read the mark. The new overlay does | Clear it |
| In the middle of a restore an add showed twice, or a saved add not at all | A pinned record was taken to say which edits the old copy holds. It only said which it might | Find the edits that, laid over the copy, show what the app saw |
| An absent user's add that a clone had sent showed twice | Only adds that this store had sent stayed in doubt | Other users' do too |
| A patch met `overwrote` against its own tablet's failed add | No edit got a merge base if its record had a queued move, an add in doubt, or one edit that failed the check | The edits after the last that fails the check get one |
| An add brought back a field that the office had removed | 0.4.0 let an add claim its field only at an earlier edit's receipt, which nothing does now | Claim it in the conversion |
| A put left fields on the server that it did not have | Not the conversion: a frozen overwriting put that failed passed on only the fields that it named, and none to a put in its own upload | It passes on those that it removed too, and the put waits for its receipt |
| A put made after the upgrade lost a field | Not the conversion: an edit that froze left the base that later edits shared, and they were drafted without it | They freeze with it |
| A put that 0.3.0 had sealed lacked the fields that it shared with a failed call of the same upload, or kept those of a failed delete, and no problem said so | The put is saved by the receipt that fails the call, and only undecided edits took over a failed one's fields | It is too late to add them, so they are listed as `kept_server`, as 0.4.0 did |

**A wrong fix.** At first every edit that passed the check got a base. But an edit with a base counts as unseen by a later one whose base does not list it, so a put behind a frozen edit lost the fields that it shared with a failed call before that.

The earlier tests had made their old stores by taking columns out of new ones, so these rows were never in them.

**Tests.** `TestQueueOf040GoesOnFromEveryState` and `TestSealedPutOf030ListsWhatItLacks`, in which the released libraries write the stores.

**The random stories.** The packages of 0.2.0 to 0.4.0 were copied under other import paths into the model test, which got a step that changes the tablet's library and one that changes the node. A failure counted only if today's library passed the same story alone.
That harness is not in the repository. Give each copy its own name for the SQLite file system.

**What those stories left,** and was fixed later. None of it lost or doubled an edit.

| How it showed | Cause | Fix |
|---|---|---|
| An add in doubt was out of view until its author synced, if others had changed its field | The old release had downloaded without knowing whether the copy held the add, and the conversion's doubt never ended | Take the adds off what the app saw, and pin those values until the table's next download, by any user, which says what it holds (`sqlstore/formerview.go`) |
| A record vanished that the tablet had taken to another group, if 0.2.0 was cut off between the two. The need was called ready though the office's such records were missing | That release deleted the row, and showed the record from a column that is gone | What it showed becomes a departed row. A table whose groups stand apart is not ready until it has arrived whole |
| An edit behind a failed add of 0.3.0 met `overwrote`, or was aborted | Such an add does not say what it saw, so it never fitted the copy, and froze | It fits unless its field has gone. The later edits' own claims prove the value |
| The same, of any release, if the later edit also set a field that a download had changed | The add was frozen with it | Each old edit that fits the copy gets its [outline](../outlines.md) |
| Edits in one upload with the put of a move of 0.1.0 were listed as aborted though they had applied | They left the upload without a trace, and failed with the move | They vacate it, so its receipt tells. The move waits for that, and is `id_taken` if its copy was saved |
| A call of 0.3.0 that had followed its record was parked by a second restore as `sequence_reused`, which blames a copy of the store | It had no code of its own | `outcome_unknown` |

**A wrong fix.** At first each add was pinned to the sum that it had shown. Withdrawing an earlier one then changed nothing.

**Tests.** `TestOldEditsAreShownOnceAndMeetOnlyRealConflicts`, `TestRecordThatChangedPlaceInACutDownloadStaysInView`, `TestEditsBehindAnUnansweredMoveOf010AreReportedAsTheyEnded` and `TestCallOf030ThatASecondRestoreMayHoldSaysSo`.

**What no conversion can know.** In each row, two histories leave the same evidence and call for different answers. So the library gives the one that loses nothing, and says no more than it knows.

| The old release | The two histories | What happens |
|---|---|---|
| Kept nothing of the value beneath an edit: an overwriting put or delete before 0.4.0, or an add or any overwriting edit whose copy has changed since. That edit fails | Hours are 10. Ana overwrites them with 0 and patches them to 20, the office sets 15, and Ben's sync brings that. Or the 15 had come before her edits. Only in the first has she never seen it | The later edit keeps its claim, and is a conflict with both values. What depends on a failed delete is aborted, with its content. Trusting the copy would destroy the 15 in silence |
| 0.3.0 released the receipt of an upload that it had offered again, and whose call then followed its record | The next backup is from before the first restore, and holds the call. Or it is from just after that receipt, and lacks it. Both can answer `below_mark` | Parked as `outcome_unknown`. Sending it would double it in the first, and dropping it would lose it in the second |
| Before 0.3.0, deleted a record that others had taken to a group which had not arrived. Or hid a record whose add was in doubt | The record may as well have been deleted, and the copy may hold the add or not | Until the next sync, the need is not ready, and such an add shows only on the value that its author saw |

A second model, which wrote none of this, checked each row by reading.

1. **Confirmed.** The old queue does not note which download lay beneath an edit, nor the copy when a group came. A conflict with both values is the safe answer.
2. **Not confirmed.** The store cannot tell, but the two backups are of different epochs, which their manifests name. A restore could pass that on to tablets. Nobody has tried it, so this is a known issue. Parking loses and doubles nothing.
3. **Confirmed.** The deleted row is gone, and a lost request with another's add of 1,001 leaves the same copy as a lost reply with one of 1,000. Only the first case makes a need not ready. In the second, reads can lack the add until the next sync by any user; parking it would invite a double.

The changelog has a step for the first and the third.

**Leads, not traced.** Of 1,400 stories begun on 0.4.0, 7 disagreed with the model and were not shrunk. One story begun on 0.3.0 missed a conflict that the model expected.
