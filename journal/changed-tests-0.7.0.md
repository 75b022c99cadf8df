# The changed tests of 0.7.0, read by a second reader

A model that wrote none of these changes read every changed or deleted test, checker and model from cc19e32f up to **6286af21**. Verdicts are by reading, unless a run is named.
[Two promises changed on purpose](park-after-restore.md): after a restore a call may be parked and listed, and a needless conflict is no bug. Calls on records that have not moved or been created again must still apply. The reader judged against those.

## Looser

| Change | Why | Now |
|---|---|---|
| The checker accepts `outcome_unknown` | The fitters share that code, so it passed in runs without a restore too | Accepted only with restores |
| The stories: a call behind a parked one | Any later call on any of its ids could be parked. That would have passed the first version of the rule, which parked plain jobs | It has the manual's cases |
| The stories: a put behind a failed edit | It could be aborted after any restore, or while any call on any id was parked | It takes a move or a parked call of the same id. A move that has been saved still counts |
| The stories: a listing that `may_have_applied` | **It hid a regression.** Two kept stories and seed 550 list one call twice | [The bug](bugs/clones-list-call-twice.md) was fixed after this reading, and the allowance removed |
| `TestEditsOfARecordThatOthersMoveKeepTheirOrderAfterRestores` | It no longer read the tablet's own copy, and took any five problems | Both are checked |
| `TestEachAppendComesBackOnceAndInOrderWhateverIsRestored` | An append that had applied could be a problem of any kind | Each problem must be parked |
| `TestAddOfARecordThatHasMovedSinceTheBackupNeverShowsTwice` | With a problem, any sum but 20 passed | Only 10 or 15 |
| The README lost *untraced-recoveries* | Its own entry says that six runs do not show it gone | The row is back |
| The README's limit of 1,024 reused ids | It is the rest of `restore-lets-stranger-move-in`, and [a narrower refusal is left](park-after-restore.md#what-is-left) | The known issue *restore-forgets-reused-ids* |

With the two narrower rules, all kept stories passed, and so did each of CI's 1,484 seeds that has a restore or a clone, but for 2390. That one failed for another cause, and passes since 3ed3fadd. The other seeds cannot reach those rules' changes.

## Allowed by the changed promises

| Change | Verdict |
|---|---|
| About 25 tests of restores expect a parked call | As exact. Most also demand the office's list, and the former record after a review |
| Four tests have another set-up, and two old queues another way to their state | The same assertions. No test now converts a real store of 0.6.0 whose saved call had followed its record after a restore |
| `TestNoConflictBehindAnAppendToALongListThatFailsAfterARestore` is deleted | It demanded only that a needless conflict is spared. The `frozen-*` stories still demand that no value is lost there |
| The stories: needless conflicts for frozen edits and for edits that name no record | Within the manual. A lost value still fails |
| The stories: a clone parks the retry of an add from before a restore | `clone-parks-retry` went from open to kept with no change of the library. The receipt that would tell is gone, so parking is the rule. The manual now says so |
| The stories: a call from between two restores | Wider than "not moved since the backup". The promises and the changelog now say so |
| The stories: a delete lies on one of a moved record's two rows | `delete-on-old-row` went from open to kept with no change of the library. Other edits already had that allowance, and the promises let a record show in both regions meanwhile |
| The stories: a row is hidden after a withdrawal; a failed guard spares a call whose author saw another record; a put behind an own delete creates | Each is narrow, and the first needs a record that has truly left |
| Two tests of `route` expect `deleted` for a tablet of 0.5.0 | The safe refusal, with an upgrade step |
| Unnamed readers and edits on a shared store; a release without its evidence | Stricter promises, tested as exactly |
| The recorded load's checker | Its four new excuses each cite the manual, and need the call's own tag in the other place. Its checks of forms and of parking are new |

The model is still wider than the manual in three places. None of them excuses a wrong record.

- A call may be parked if the tablet itself has moved or created its record since the backup. The manual says that it applies, which only tests in `client` demand.
- Any `deleted` or `changed` conflict of an author on an id counts as the office having that author's parked call.
- Every kind of change of hands counts for a call from between two restores, and not only others' moves.

## As strict, or stricter

| Change | Verdict |
|---|---|
| The stories' forms, waiting appends, `fits`, and the clone's old allowance | Stricter. CI keeps its 2,000 stories, and has 800 more |
| Seven tests of `client`, and the fitters, name the record that they edit | The same expectations. Unnamed, those edits are outdated forms |
| `TestAnEditOfANewRecordSparesTheOneThatWasNotDeleted` | It had demanded a wrong write |
| The upgrade tests start from 0.6.0 | As strict. 0.5.0 is now upgraded with all nodes stopped, and must be refused beside this release |
| The connector's tests | The same assertions behind other waits. The renamed column's case had demanded a guess |
| The console and the example app | Other words, and more cases |
| The simulator's audit and its machines | The same violations. Times are rounded up, so no wait seems shorter |
| The full disk, the export, amendments, formats and signatures | As strict, or with more cases |

## Deleted scripts of open bugs

Each was matched to its entry, and each test that an entry names exists. The deleted scripts were not played again.

| Scripts | Verdict |
|---|---|
| Stories that are now kept | The same steps |
| `recover-parks-unanswered-edit`, `repeated-create-and-move-fail-edit` | Not fixed. Parking is now the rule |
| `mended-edit-shows-twice-mid-sync` | Tablets of 0.5.0 still have it, and its entry says that no test shows one part of the fix |
| `user-without-token-reads-whole-copy`, `old-delete-destroys-hidden-record` | Fixed, but for two limits that the reader confirms |
| All others | Fixed, with a test |

## Promises that were narrowed without a word

The changelog now has each: a put behind a pending move or a parked call may be aborted; an edit may conflict with the tablet's own failed one; and the two kinds of parking above.
The promises had also said that any VMClock device guards a machine. It must be readable, and count restores.

## Later changes, up to 514ac133

| Change | Verdict |
|---|---|
| 6286af21, the stories after a failed move | Was **looser**: every later unnamed edit of that id could conflict. 9ea615bc leaves that to a put of a record that has gone. CI's 800 stories with forms passed with it. Such a put may still conflict though no download has changed its record |
| 0528a904, a retried put's doubtful removal | Within the manual. The removal must be made, or be in a conflict |
| e90b0d34, a form's put and a failed edit that it never had | The old demand was the bug. The model still accepted that outcome, and was made to forbid it after this reading |
| The planted add; the recorded load's narrow exports and overwritten forms | As strict. The same bug is planted, other exports must still be complete, and a conflict that holds a value shows that it had applied |
