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

## From e4627a7c to d97795aa

Two models read these, each one that had not written the change.

| Was looser | Why | Now |
|---|---|---|
| The test of `--ignore-epoch` was deleted with the service log | Nothing checked that a later restore still stops the node | It is back, with its three cases |
| `TestTabletsLeaveASilentSiteOnceAndReturnSlowly` | Other sites' tablets were exempt for all 9 s, so the bug that had been fixed would pass | Only a dial that began in the first second is exempt |
| `TestBothSidesRaceBesideBulk` | At most two large transactions queued, and nothing checked that any ran. It landed so, against two readers | Ten may queue, and five must commit before the last fault |
| That test's time limit in CI | It was raised from 30 to 60 minutes | 30 again |
| The shared tablet's race accepts `kept_server` for a put | The manual allows that, but the test did not tie the problem to that put | It does |
| The stories: dismissing a replaced value | It opened for every id once any put had left values out | It is tied to the id |

| Change | Verdict |
|---|---|
| The stories allow five new outcomes of forms and parked calls | Wider, each in step with a sentence of the manual. Each ends in a problem that the app sees. Only tests in `client` demand the first three |
| Releases after a restore pass `--replace` | As strict |
| The parts of a large transaction; streams, slots and shares of priority; room for live replies | The same bounds, or the exact figures of a new design |
| The tests of giving way are deleted | So is the mechanism, and its successors have their own |
| A migration during a request, on one connection and on four; the lost lookout; both manifests | The same assertions |
| The socket workers' test repeats a failed `status` call | As strict, narrowly: that call is only its way to wait. Another test has an operator reach a full node |
| The stalled reader's writes go to 100 regions | The same bytes and checks, for every table |
| The race beside bulk is two tests | No fault is dropped, though the two sets no longer follow each other |
| The slow fsync's test holds the other candidates at each step | The same hold, without the gaps |
| The guides' tests pass over more lines of progress | Errors still count |
| The seeded races ran on four connections, and none on the default of one | Two now run on one |
| `untraced-stories` plays another seed, twice | A fixed failure gave way to an open one |

## After d97795aa

An independent tester (a model) read these.

| Change | Verdict |
|---|---|
| The simulator's meter of idle heartbeats | The old one took the rest of a beat after a change for a period. The first mending was **looser**, since it left out every heartbeat that follows a change. The one that landed counts such a heartbeat if it is early |
| All live tablets of a run end at one instant | As strict: the same criterion, taken earlier. The run that had failed 87 tablets is still a failed run |
| af4b77fa, the stories: a clone may park a call behind a parked move or create | Wider, in step with the manual. The call keeps its values, and the checks of losses, doubles and reads are the same. Five kept stories now end parked, and prove less |
| Two tests of restores expect a call on a record that was created again to be parked | As exact, and they reach the former totals after a review |
| The hedged pull, and the penalties' model | The same cases, times and errors |
| Workers that keep failing | Stricter: no connection may be lost |
| A move behind a dropped link, with goals | As strict. The old case stays for replies without goals, and the new one demands an exact state first. Regrouping at every drop gains the case of a bug that was open |
| An update that is cut from a union's | The same seed, comparison and bounds. The cases without digests went with the code for them |
| Fixtures of the gateway's, the exchange's and the connector's tests; the search of files for planted values | Set-up only |
| A late link between overloaded nodes is judged at both ends | As strict for the control, and stricter for the other cases |
| The search for planted values decompresses a backup's shards | As strict. Without that it would have gone blind |
| `restless-record-misshown` plays two other stories | Mended ones gave way to ones that fail |
| 301a1208, the recorded load's checker | As strict, by a second reader. It excuses only a review's append that the restored cluster's feed shows it making |
| `TestBackupAndRestoreCommands` reviews the edit of a record that is imported again | As strict. It reaches the former value after the review, and demands the parking first |
| The test of a deleted record's id uses that search too | Its control had failed, since it could not see into a compressed backup. Nobody else has read the change |
