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

**What is left.** None of it lost or doubled an edit in those stories. No script shows these yet; the README's known issues list them under these names.

| Name | What happens |
|---|---|
| *upgrade-misreports-old-edit* | An edit whose draft no longer fits the copy stays frozen, as adds and overwriting puts of 0.3.0 and before always do. If an earlier one fails, it can meet a needless conflict, or be aborted: in about 5% of dense stories begun on 0.3.0 |
| | If 0.1.0 had sent a move's put and lost the reply, the move fails as `id_taken`, and edits of the same upload are listed as aborted though they have applied |
| | A call of 0.3.0 that followed its record before a restore is parked by the next restore, though it has applied. 0.4.0 did the same |
| *upgrade-hides-add-or-record* | An add that was in doubt is left out of view until its author syncs, if others have changed its field too |
| | A store of 0.2.0 that was cut off in a download can hide a record that changed place |

**Leads, not traced.** Of 1,400 stories begun on 0.4.0, 7 disagreed with the model and were not shrunk. One story begun on 0.3.0 missed a conflict that the model expected.
