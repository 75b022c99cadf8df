# Changed tests, and a second reading of each

A model that wrote none of these changes read each one, and asked whether the test is as strict as before.

| Change | Verdict |
|---|---|
| dca1301, the simulator's conflict model | As strict. It follows the manual's rule that no edit conflicts with its tablet's failed one, takes nothing from the receipt, and still demands the exact count. |
| f55c7d4, `TestDeletedDataLeavesEveryFile` | As strict. Only the set-up waits, before the search that proves that the values were there. |
| 599b9f8, the skipped barrier | The same bug and assertion, and the usual clients must still catch it in virtual time. No sound run had the new reader, so a false alarm could have passed it: `TestLookoutsFindNothingOnASoundServer` now rules that out. |
| c5ab0dc, the checker's local copies | Stricter, but for `TestRollingUpgradeKeepsEveryPromise`, whose "old" release is this tree and got 0.3.0's excuses for calls, moves and records that go back. `SameRelease` takes them away again. |
| 6ca73fb, the checker's version 1 conflicts | Looser: any `overwrote` with the right values passed, and so did none. The model now works out from the requests' cursors whether there must be one, and takes the receipt's word only where a trim, a second request or the leader's memory decides (`TestAVersion1DeleteMeetsAConflictExactlyIfItsDeviceLackedTheRecord`). It also failed sound upgrades from 0.1.0, whose nodes pass on no lost place; it asks for none there now. |
| 6ca73fb, `TestAPutDoesNotDuplicateAMovedRecord` | As strict. The move back is still required, and a put that nobody has compared must now be refused. |
| 6ca73fb, the stories "nor in two steps" and "a stale one onto the redirect of another record" | Looser: both records were given one value, so one could take the other's place unseen. `TestATwoStepMoveReplacesNoOtherRecordOfItsID` plays both with different values. |
| a545a14, `doctest` | As strict. It drops only whole lines of an import's progress, which no transcript has. |
| `TestLostAcknowledgementsAndEditsMidUpload` | As exact, but it no longer repeats several applied uploads in one request. `TestUploadsWhoseAcknowledgementsWereLostShareOneRequest` does, with the former counts. |
| `TestRestoredTabletNeitherDoublesNorLoses` | As exact, with the same tallies. One case now expects a parked edit where it got a receipt, which P7 allows and [the fix](bugs/calls-reverse-when-record-moves-back.md) records as its cost; the former expectation holds with another record. |
| `TestParkingAnEditShowsNoLaterOneTwice` | The new cut is sound: with it the test still fails on the code that had the bug. But its second call is now parked with the first, so it also runs without the condition. |
| `TestInterface/conflicts` | Looser: it did not look at what the resolution wrote, and now does. The refusal and `keep: current` are in `TestLostValuesReachARecordThatHasMoved`. |
| `TestPutThatWasSentWithoutAFieldIsAProblem` | As strict. It expects the same three problems by another route, and its former input must now save the value (`TestPutKeepsAFieldThatItsOwnCallAddsTo`). |
| `TestARowOfColumnNamesIsNotAlwaysAHeader` | Two files that had to load now stop the import, which is [that fix's cost](bugs/joined-header-taken-for-data.md). One had moved to a test of the refusal, and the other was dropped: it is back in `TestADoubtfulRowAfterAJoinedHeaderGoesIntoNoWrongField`. |
| `TestDamagedBytesAreNeverServed` | As strict. It demands exactly the status that the manual now gives for a lost file, and the checks of the bytes are the same. |
| `TestATrimLeavesANodeThatIsCutOff` | Looser: it killed the node that had missed the trim. It heals again, and now asks each node by itself, waiting only while one says `unavailable`. That showed [a bug](bugs/late-node-serves-trimmed-log.md), which is fixed. |

Another model read these, of which the one above wrote the first three.

| Change | Verdict |
|---|---|
| 30c7ea2, `flipBit` | As strict. It flips the same bit, and the emptied file has a test of its own. |
| 992d5bc, "a dependent call applied" | As strict. The assertion is the same, and the rounds go on only while the planted bug has had no chance. |
| 0762989, `TestATrimLeavesANodeThatIsCutOff` | Stricter: each node's first answer counts. |
| 4e63f70, `TestRestoredClusterGetsEachRetainedUploadOnce` | As strict. It has the same cases and tallies, with real backups in place of replayed uploads. |

A third model read the tests that 4498836 changed.

| Change | Verdict |
|---|---|
| `TestAReinstatementUndoesOnlyItsOwnEpochsRevocation` | As strict. It has the same cases, and counts whom the genesis bars in place of the reported tally. |
| `TestARestoreAsksBeforeItTakesKeysThatAnotherEpochChanged` | Stricter. What was taken unasked must now be refused, and `--keys-from` must give the same CA. The former refusal, after a revocation, is no longer played by itself, but the same command is now refused without one. |
| `restore_folders_test.go`, the moved folder | Stricter. A later restore must still ask for that folder, and the former ending follows once `--accept-outdated-access` has dropped it. |
| `restore_test.go`, the later restores | As strict, with the same output. Two commands now need `--old-dir night`, which is the fix's cost; the test above requires that refusal. |

A fourth model read these.

| Change | Verdict |
|---|---|
| 992d5bc, the checker's rule for failed calls | As strict, and the old rule was wrong: the protocol says that what a failed call had seen counts. The model demands the exact outcome either way. In an upgrade it accepts one of two exact outcomes, and only for an upload that left while an earlier release ran. Its test had only places; `TestOnlyTheValueThatAFailedCallHadSeenIsNoConflict` adds values and upgrades. The server also forgets those values after a merging put that does not name them, which costs a needless conflict and which no client of the checker plays. |
| 98b2dd2, `mayBeHeldBack` | Looser, for nothing: no client of the checker sends a delete with `moved_to`, and the model could not replay one. It is removed. |
| `TestNoBackupLosesAMovingRecord` | As strict, and the old stand-in was wrong. It now sends the place and the hash that release 0.1.0 sends. Any outcome still fails it, and each backup must still hold all 16 records. |
| `TestDamagedObjectIsReplaced` | As strict. It demands exactly the status that the manual gives for a lost file, and the count of lost files and the replacement are checked as before. The old status was right by the old manual. |
| 16da30e, the checker's feed | Stricter: it reports one more promise, only where it reported the feed's already. The planted bug must still be named as a breach of moves. |
| 76ea54a, `TestJoinedFilesAreReadByTheirOwnHeaders` | Looser, and the old input was right: a plain file that had to load was changed until it did, which hid [a regression](bugs/plain-row-stops-import-as-header.md). That is fixed, and the test has its former input and expectation again. |

This has had no second reading.

| Change | Why |
|---|---|
| The office tests' `call` | It sent a resolution again after a 503 without a key, which the manual asks for. `TestLostValuesReachARecordThatHasMoved` once got `not_found`, which that would explain; the cause is not proven. Each resolution now has a key of its own. |

A further model read the tests that changed with the question of where a record is.

| Change | Verdict |
|---|---|
| f57e417, `TestReplyCutAnywhere` | As strict. It cuts the same reply at the same points, with the same assertions. The reply to the question, which now comes first, is never cut. |
| 818a9a4, `TestOneIDInTwoRegionsCostsOneRequest` | As exact, but it accepts a higher cost: two requests after a short reply, where it demanded one. That is [the fix's cost](bugs/calls-on-both-rows-reverse.md). |

## Release 0.5.0

A model that wrote none of them read the diffs of the checker, the audit and the existing tests since 0.4.0. These verdicts come from reading, unless they say otherwise.

| Change | Verdict |
|---|---|
| The three tests that the audit of 0.4.0 found looser | Restored: `verifyOrder` has the parcels, the lost file has its three nodes, and the slow attach has its four stories and two tests, with no exemption. |
| The checker's `verifyConflictsAreOpen` | **Looser,** and mended. It passed any outcome marked `listed`, though only the fitters' calls were looked for in the office's list. Every other client's must now be there, and the nodes' lists must agree. |
| The checker's `out_of_turn`, `handed_in` and probes | New cases. The replay takes the receipt's word for `out_of_turn` only if the call was sent as behind; the fitters judge the order, and a planted bug tests them. |
| The checker's excuses for earlier releases, and the tests of `/v1/sync`, two-step moves and nodes before 0.4.0 | Obsolete. What remains is as strict or stricter. |
| The audit's `aborted`, `doubtful` and `inOrder` | As strict for calls of one edit, which are all that older scenarios have. A looser `inOrder` was landed and taken back. |
| The queue's tests of adds in doubt, puts after a restore, retries and lagging records | As exact. They expect fresher values or fewer waits, and the same final records. |
| `TestHalfDoneMovesOfFormat1AreFinishedOrListed`, `TestAFrozenDeleteOfFormat1DestroysNothingUnseen` | As exact, for the behaviour that the upgrade's first step describes. |
| `TestACallAppliesWhollyOrNotAtAll`, the capped list, keys of resolutions | As strict or stricter. |
| `TestARefusedCallWhoseFollowedRecordIsDeletedSaysSo` | Its refusal after a move back is obsolete: the call now follows. |
| The planner's model | It drops an edit's seen place, as the server does without calls. **Narrower:** it no longer starts in store format 1, which nothing can write. Only 0.1.0's stored data tests reading that. |
| `TestNoBackupLosesAMovingRecord` | The same assertions, with `MOVE`. Not shown again to fail without its fix. |
| The importer's re-saved cells, and imprints of 0.3.0 | As exact. More is rejected or made a conflict, and `--edited` or `--baseline` must let it in. |
| The deleted scripts of `edit-before-dropped-need-false-conflict` and three import bugs | They still fail as written. Each now ends in a listed conflict or rejection, concerns only what 0.3.0 stored, and has an upgrade step. |
| The restores' folders | Stricter. |
| The fitters' unseen moves, `TestReplyCutAnywhere`, the migration's chunk index | As strict. The index is worked out from the chunk, and still compared. |
| The script of `restored-machine-passes-as-current` | **Looser,** and it still fails. It would now pass if the write is lost and the fork is found. Nobody has shown that the loss cannot be prevented: a resumed machine might be told by its generation id or a gap in its clock, and treated as rebooted. |

That model also read the manual against 0.4.0's promises. Freshness has no exception. But a clone leaves an add that the other copy may have saved off a changed value, which is a wrong view if it has not. That is not confirmed to have no fix: parking the add at once would be safe.
Three narrower promises lacked a row in the changelog, and have one now: following by the same route, deleted values in unsaved edits, and resolving in two commits.

Another model, which wrote none of them, read the simulator's audit again, and the tests that changed later. Its verdicts come from reading too.

| Change | Verdict |
|---|---|
| The audit's `ReceiptOf` and `inOrder` | As strict. Aborted edits must number exactly the model's, and for a call of one edit the rule on order is the same. Each commit of a live tablet is now compared too. |
| The audit's `doubtful` | As strict for older scenarios. **Not exact** for the new ones: a patch behind its tablet's aborted edit may or may not meet a conflict, so a missed one passes there. |
| The simulator's tests of links, defaults and machines | As strict. Only signatures and set-up changed. |
| 87816f59, the stories' model | Wider, with five more ingredients, and **looser**: it gained allowances after stories had failed. [Its entry](stories.md#what-the-model-allows-beyond-the-manuals-words) lists those that remain. The generator changed too, so the same seeds are other stories. |
| 01dee67a, its `undone` and the clone's hidden add | Stricter. But `replay` still allows the same needless conflict where the copy held the failed edit. |
| 01dee67a, its pending move of a record that has gone | **Looser,** after CI's seed 1172 had failed. The model was wrong: played again, the story shows the record as it was last shown, as the manual says. But the new rule is not as strict as it could be, since it takes any past version with the earlier edits on top. |
| 01dee67a, its `recreates` | **Looser.** A move may now be aborted for an earlier failed move that was to free its id. The manual says only that it waits. |
| The open bugs' runner and app; the new stories of 0.4.0's queue | Only additions. As in 0.4.0, a script whose bug does not show is logged, and fails nothing. |
| `TestBothSidesRaceUnderFaults` | Stricter in what it compares, which it now does after each fault. Its load is gentler: each fault starts from a connector that has caught up. |
| `TestCheckTellsLagFromDrift`, `TestACommitThatIsStreamedBeforeItIsVisible` | As strict, with the same assertions. |
| 8a47add8, `TestAnOrderAndItsRelatedRowsFollowTheCrew` | The same comparison, **later**: it waits for `Check` after every change, though only a `TRUNCATE` needs that. |
| e9c17652, `TestADroppedColumnWithItsTablesNameIsNotTakenForTheRow` | As strict, and `init` must now refuse too. It plays `t::text` in place of the bare `t`. |
| 86e7f69e, `TestTheOperatorSeesWhyADeviceIsRefused` | It had failed once in CI, and the test was wrong: an attempt holds the bytes of its reply, so it can be noted after the client is done. It now waits up to 30 s for the attempt to show, and every assertion is the same. |
| dc7c2a78 and bd635a10, ten deleted scripts of open bugs | Each has a Go test of the same trigger and outcome. The two races get fewer chances: 10 rounds for 60, and one kill for eight. The reader ran neither the scripts nor those tests. |

## A probe's receipt

`TestServersHaveNoDataRace/14` reported two receipts for one upload. They had the same position and the same outcome for every edit. One gave neighbouring edits as a range, and the other, a probe's, gave each alone, as servers of 0.4.0 also do for an upload without calls.
The checker had only just begun to compare probes with retries. For an upload that has been probed for, it now compares the outcomes edit by edit. Giving probes ranges instead would mislead a client that sends no calls.

## A spare node's share of leaders

`TestASpareNodeThatJoinsGetsItsShareOfReplicasAndLeaders` failed in 7 of 12 runs: a node led one shard for two minutes, and two are demanded. A log of the balancer's rounds showed the same in each. No node had a penalty, and that one shard had three of the load's eight regions, and a third of all bytes.
[The manual](../docs/balancing.md#leaders) says that such a shard drives its leader's others away. The test had passed only by catching a moment before the rates were known, so it failed more often on a faster machine.
It now writes to one region in each shard, with the same limits, and the shares must stay even for five seconds. It passed 20 of 20 runs on a busy machine. The first guess, a penalty for CPU, was wrong.

## Reserved revisions, sites, continuous backups and the stories' tail

A model that wrote none of them read every change to an existing test, checker rule or promise from 95a0a450 to 109c0e62. A verdict comes from reading unless it names a run.

| Change | Verdict |
|---|---|
| 0a1d7f49, the checker's rules on revisions | As strict, for the promise as it now stands, and stricter for creates: each is compared with the deletes of every id. It judges only what a follower was shown, since receipts no longer tell revisions. A run must count such comparisons. Nothing checks the bound of 2^53. |
| Its planted bugs | The old patch no longer lowers a revision, so it had to go. In one run each, the checker caught the new one for moves 23 times, and two that the reader planted: a delete with no reservation 37 times, and a pending record's edit that repeats its revision 27 times. |
| `TestARecordOutranksADeleteThatTheMetaShardMissed` | Stricter: the first create counts. The delete may now be acknowledged, rightly. The floor's catching up beside nodes of 0.4.0 has lost its test, and is not promised. |
| `TestARecordOutranksADeleteFromBeforeTheRestore` | As strict, since the old cluster's clock is ahead. |
| `TestDeletesCountAfterTwoUpgrades` | The same promise, but **the time alone now passes** its comparison. `mixed.reuse` tests revisions across an upgrade from 0.4.0. |
| The office's `moves`, the history's appends | As strict, with the same expected lists. |
| 8331aff9, `TestASpareNodeThatJoins...` | The old test was wrong: 0.4.0's manual already lets a heavy shard drive its leader's others away. The limits are the same, and must now last. The shares are no longer checked under an uneven load. |
| The checker's `outlined` | A new case, as the protocol gives it. A value still counts as seen only by a hash of exactly that value. |
| "a stale delete applied", "entries blanked in the chain" | The same bugs, on rewritten lines. |
| `TestARequestLocatesOnlyWhatItsTokenMayRead` | **Looser,** and mended. It took either the old answer or the new one, and now demands the new. |
| `TestStalledMoveHoldsUpOnlyWhatDependsOnIt`, the rolling upgrade's hand-ins, the status of sites | Stricter. |
| `TestEntriesAreKeptForAReaderUpToABound` | The same bound and load. It no longer sees the moment before a compaction has run, which the code never bounded. A reader that held the log for good would still fail it. |
| `TestEachDamagedOrMissingObjectIsNamedOrNotNeeded` | As strict for what a restore needs. The check may pass over a missing second copy of the access, and another test removes both. |
| `TestLiveDevicesOnARelayGetEveryChange` | Stricter: a quiet table must cost no rounds, where they had to be cached. |
| 380de800, `TestAForkWithinOneTermIsFoundByContent` | The same assertions. Its repair now trusts each node that says it has forked. |
| a80e93c0, the checker's `out_of_turn` | **Looser.** It takes the receipt's word for any edit that names a dependency, without checking that one has failed. A needless refusal would pass, at the cost of a request. The call must still apply once, and in order. [Since mended](planted-bugs.md#narrower-rules). |
| a80e93c0, the audit's `Deferred` | **Looser,** within the manual. After any conflict of a tablet, any of its edits may be out of turn and be overtaken by those to other records. Each must still be answered once, in its record's order. |
| a80e93c0, three tests that need a call to wait | As strict. It now waits behind a delete. |
| 5fccf872, the audit's `lacksARecord` | As exact, and the old rule was wrong: 0.4.0 too lets a call delete one record twice. |
| 6e79f84a, the tests of `recover` | They went with the command, which no release had. |
| `TestExplore` | The same invariants. Clusters of over three nodes are no longer explored on one site. |
| The parked code `outcome_unknown`, `TestLostProblemsAreReported`, `asFormat2`, the fingerprints, the watcher, the shared bucket and movers | The same assertions. |
| The deleted scripts of open bugs | Six stories moved unchanged. Two more, and `waiting-move-sets-place-in-target`, were deleted; all three were played again, and pass. The other scripts were not played. |
| The promises | None is weaker, but for P9's bound on a continuous backup, which is new. 0.4.0's glossary called a revision a position, and the changelog has the step. Cut syncs are promised more than before, though [less than is possible](thinned-snapshots.md#what-no-design-removes). |

The stories' model is stricter on the whole: it has lost most of its allowances. To see what it had gained, the new model played the 97 failed seeds against the library of 95a0a450.
It still failed 79. Of the other 18, one had passed before, and three had overwhelmed the model. The rest were shrunk with the old model, and read.

| Change | Verdict |
|---|---|
| 91877a5f, a retried add on a clone | **Looser, and it hid a bug.** A clone withdraws a call, and retries the add that this aborts, which the other copy has saved. The server counts it twice, and the manual says once. Seed 28207 passed only by this. 3e24d9c2 takes the clause out, and the bug is the known issue `clone-doubles-retried-add`. |
| A withdrawn call aborts only those that were shown on top of it (30352) | Looser, within the manual, which promises that only of a call that fails. Nothing is lost. |
| A call is decided where its records part (25333); a failed guard from before a restore; a waiting edit whose trail a restore has ended | Looser, where the manual is silent. The first replaces a wider allowance. |
| What a waiting move or a hidden record shows, and what its author saw (17119, 26319, 27545, 31402, 35438, 40305, 40803, 41207, 52830) | Looser, and the old model was wrong: it demanded what the manual does not. |
| A listed put may lack a value that has lost, or that its author may have expected | Looser there, and stricter in that it must name the fields that it removes. |
| A retried add that shows twice (59025); a needless conflict (27612) | These were bugs. The new model misses them in the whole stories, but fails the shrunk ones on the old library. The new library passes both. |

## Rules that a second reader found too wide

None can hide a stored loss or double. Each should be narrowed as the last column says.

| Commit | Rule | It could hide | Narrow it by |
|---|---|---|---|
| `4da02979` | The stories' `shownThrough` | A missing `overwrote` | Comparing with the put's value plus the tablet's own adds |
| `6646e2bb` | `judgeParked` accepts any parked retry of an inherited add. The manual was changed with it | A needless parking | Checking that the library cannot tell |
| `33a28a04` | `counts` accepts any put of the id | An add that shows twice | Requiring that put to be laid on this row |

## The last changes of 0.5.0

A model that wrote none of these read them, and ran nothing. The three rules above have now been narrowed.

| Change | Verdict |
|---|---|
| The stories' `show`, where a call that changes nothing counts as laid | **Looser.** `append-behind-two-removals` was an open bug's script, and passes by this rule alone. Nobody has confirmed that its conflict is right, so the rule could hide a needless one. |
| The stories' `counts` and `merge`, behind a parked call | **Looser,** on clones only. Both outcomes pass, which could hide an add that shows twice, or a put that leaves out a field which a parked add had grown. |
| The stories' `expects`, for a create behind a delete that fails after a restore | **Looser.** It could hide a create that replaces the restored record without a conflict, though only with values that the delete expected. |
| The stories' `show` on a clone after a restore, and `lastKnown` | **Looser,** in what reads show. A saved call, or a value that has lost, may be missing. |
| The stories' `takeBack` | It expects other values, each with a script. |
| The simulator's receipts | **Looser.** The tablet no longer reports a second receipt of an upload, so one that differs from the first passes there. The checker still compares them. |
| The checker's `out_of_turn`, and a mover's absent parcel | Stricter. Each needs a cause in the history. |
| The planted bugs | As strict, with the same seeds and assertion. They get more rounds and time, so a checker that had become less sensitive would show later. Sound runs keep their deadline. |
| `TestSurvivorsThatAreNoSiteLoseNoMovingRecord` | Stricter in that no record may be gone, but it passes if no move was torn. Package `mend` tears them with fixed seeds. |
| The surviving site's test, and the checker's survivors | **Looser.** A tear that is mended without doubt no longer counts, so a site that gets a move's steps out of order can pass. Lost records still fail. |
| The command `recover` | As strict. Most tests now pass `--accept-outdated-access`, which the runbook's test adds to the printed command. A new test requires the refusal. |
| `TestBothSidesRaceUnderFaults` | Stricter: exact sums after a restore too, and every party's marks. |
| `TestTheMarkOfACopyOfTheStoreHidesNoRequest` | As strict. It publishes each copy's mark, and expects the same records. |
| `bubble.Test`, parents that are no longer parallel, names in design notes | No assertion has changed, and more pages are checked. |

## The changes of 0.6.0

A model that wrote none of them read the tests that changed from a39c1db1 to **373674ce**. A † marks an expectation that changed in the same commit as the code that it judges. No checker or model did.

| Change | Verdict |
|---|---|
| 175b4935, the stories' six allowances | Stricter, but **looser** in that three scripts have left the repository: `clone-not-told-that-saved-call-followed`, `clone-shows-append-on-put-behind-parked-one` and `create-replaces-record-that-came-back`. They belong among the open bugs. |
| 7c3f3d3a, the stories' retried put | Was looser: the stories passed with the library's merge switched off. 5d4fd442 restores that, except behind an unapplied call to the same id. It showed a bug, which 1f19fdf6 fixes. |
| 34cd822f, the stories' `freshen` | Looser, within the manual: an unneeded record with an unsaved edit may stay as it was, even if deleted. It also excused one that had moved into the needs, which 5d4fd442 ends. |
| 960d9019, the stories' repeated adds | It rightly stops demanding a doubled sum, but is **looser**. A retried add may be dropped even where the put surely did not carry it. Any delete of the id excuses a doubled sum. Nothing demands that another retry applies a `repeated` edit. |
| ce3b29f3, the stories' `meetsStranger` | It rightly demands `deleted`, but is **looser** after any restore, or on the tablet's own unsaved edits, where both outcomes pass. |
| 32d76ae1, `TestAViewerChangesNothingAndReadsNoRecords` | **Looser.** The manual lets a viewer see the files' settings, but no test requires that they lack the bucket's secret key. |
| c80f13f4, `TestAJoinedFilesTitleIsNoRecord` | Slightly **looser.** All six files get `--header-line`, and only one needs it. |
| c80f13f4, titles above the header, and the importer's model | As strict. Both are recorded costs of their fixes, and an unnamed missing member has its own test. |
| 95ab1fd1, 13bde501, the simulator's audit | Stricter. `EachChange` leaves deliveries out only in a region that fails the run as unchecked. |
| 761657db, the chain's bases | Stricter. A sound run must have compared some. |
| bf396b44, the checker's rolling upgrade | Stricter: a real old release, every client, and three allowances fewer. |
| 4939ac6f, the tests of survivors | Stricter: a forced tear, and exactly one copy. |
| 23a1f40c, four restored tests | Stricter. One mover has exactly its schedule from before 8fe8a815. |
| 75103a21, 78787f1c, the planted bugs | Stricter. The two moved patches plant the same bugs. |
| d30d0229, the open bugs' scripts | Stricter: one that passes fails the test. One that cannot set itself up now gets three tries. |
| de579b6f, e58bda94, d67765d3, the old queues | As strict for 0.4.0. For 0.5.0, "being handed in" asks the old store only for a problem, and rests on the cut request for its state. |
| de579b6f, 1646e800†, upgrades from 0.5.0 | As strict. 0.4.0 must now be refused beside this release, and is upgraded through 0.5.0 or with all nodes stopped. |
| 61cd017a†, 7e8fda30, formats and protocols | As strict, with the next numbers. |
| 022d0053, `TestPruningSparesWhatAnotherEpochIsCopying` | Stricter. It demanded the bug, and still requires the deletion once the epoch is dropped. |
| 08892950, `TestOnlyFilesThatNothingNamesAreCollected` | As strict. The forged reference must not open, and the file must go once nothing names it. |
| 6f630a4c, the file that only one site has | Stricter. It demanded an acknowledgement that was the bug, and keeps its other checks. |
| 5f36b83c†, `TestValuesArriveExactly` | Stricter. `timetz` is the same moment in UTC, and there are three more values. |
| dbd2869c, the provider's PKCE; db70a528†, places in `churn` | Stricter. |
| 10ff49e7, the browser's cases | As strict. Only the new case is left out. |
| aafeb835, ports; 59ccf153, starting survivors; new signatures, driver steps and `.ci/run` | No assertion has changed. |

These tests are newer than a39c1db1. Only their changes after f9e325de were read.

| Change | Verdict |
|---|---|
| f25c0c7a, 643bbfeb, 373674ce | Stricter. |
| 6dd42ae7†, d14e4341†, 681454e4† | As exact, with the fixes' new outcomes. At 5d4fd442, docs/client.md still says "parked" where the first expects `repeated`. |
| d10ab63d†, the connector's requests | As exact. One put must now have seen 10 hours, not 0, which was not checked against the manual. |

The same model broke each mended check's subject, on f9e325de unless a row says otherwise.

| Check | Mutation | Result |
|---|---|---|
| The audit of a failed writer's region | No `compare` | Fails |
| | The region is not counted as unchecked | Fails |
| | `EachChange` leaves nothing out | Fails, with a false alarm |
| The second receipt | Only its edits are compared | Fails |
| A failed tablet's receipts | Not collected | Fails |
| A recalled call's outcomes | Its content is not chosen by position | Fails |
| A restart while the test forks | No wait for the port | Fails: "address already in use" |
| Survivors that are no site | No departure is mended | Fails: "record 24 is in 2 regions" |
| | No arrival is mended | Fails: "record 24 is in 0 regions" |
| A surviving site | No `awaitBothSites` | Fails, for both steps |
| The checker's survivors, `Redone > 0` | The same | **Passes,** in one run. It forces no tear |
| A node that has just been cut off | No barrier for tablets; none for the office; a leader that asks no majority | Fails for each, in one run |
| The stories' scripts | An add shown twice; a saved edit hidden; a dependent call sent | Fail for each |
| The stories' model | The five scripts of open bugs that its allowances had hidden | Each fails |
| The stories' retried puts | No merge in the library | Passed. On 5d4fd442, seed 7 and two scripts fail |
| The chain's bases | Entries blanked | Fails: "and its next base has" |
| `TestTheTopLineTellsOfRefusalsAndRestarts` | Every node has a false notice | Fails |
| `TestARecordOutranksADeleteThatTheMetaShardMissed` | Revisions ignore the reserved range, on 5d4fd442 | Fails, in both halves |
| | A delete may pass its reservation's end; the offset never moves, both on 5d4fd442 | **Passes** with each. On f9e325de the first failed in its set-up, where none of eight deletes committed. That was not traced, and 23 sound runs pass on 5d4fd442 |
| `TestAmendmentsRaceWithChangesAndRegrouping` | No `turnPatience`, the fix of 618d79dc | **Passes,** three times of three. In 0.7.0 its tablet falls 60 rounds behind, and it fails |
| The open bugs' scripts | One that passes, on 373674ce | Fails |
| The tests of buckets and of viewers | The settings show the secret key | **Pass** |

The tests of the first ten rows pass without their mutations.

Other models read four later changes.

| Change | Verdict |
|---|---|
| 6bc5a8ff, the planted review | As strict. Only the planted bug changed, so that it doubles an edit again. |
| 65b106a7, the stories' repeats and strangers | Stricter: three excuses are narrower. |
| 6202678c, the audit's two sightings | As strict. It reports the same violation, and its mirror. |
| c515514f, a tab that slept through a change of user | Its expectations are as strict, since the former ones demanded a wrong author. But `TestTabsShareOneUser` was looser, as it let each hand-over settle before the next edit. That wait is gone again, and the test passed 42 of 42 runs, 14 at a time. |

## The stories' model, restored

A second reader had called four changes looser. Each is undone in a commit of its own.

| Change | Now |
|---|---|
| 960d9019 | Another retry must apply a `repeated` edit |
| ce3b29f3 | No edit is excused for a restore, or for lying on unsaved ones. Taken literally that called the tablet's own new record a stranger, so a record that its own calls have made or met counts as the edit's. At first so might one that is put where a restore has taken the edit's record away. A second reader called that looser, and it is out |
| 7c3f3d3a | The app always gives the stale record. Two values are allowed only in a field that an unapplied call had changed, and then only for the place, a number or a list, after a restore, on a copy, or behind a call that applied in part |
| 34cd822f | Every shown record of a needed table must be fresh. [The library was mended](bugs/kept-record-goes-stale.md) |

These changed too, and no second reader has judged them yet.

| Change | Why |
|---|---|
| Two allowances for restores are out of `show` | The manual gives neither. A third stays, for a copy from before the restore is known: two scripts need it |
| A retry may be parked at once, and may wait for its add's author after a cut or a kill. A story ends with a sync of that user | The manual of 0.5.0 says so |
| A new record's edits must not show on the deleted one, and a put must not carry a `repeated` add | The model demanded both |
| `TestACreateHasNotSeenTheEditsThatReadsDidNotShow` hides its record by a move | A change of place no longer does |
| `TestAbortedCallIsParkedOnceAnotherCopyMayHaveSavedIt` expects one more problem | Its withdrawn create has been saved |
| The story `lost-add-between-groups-shows-once` | It catches the planted bug in `endEpoch` |
