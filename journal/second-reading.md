# A second reading of changed tests, and of bugs said to have no fix

A model that wrote none of these changes read them from 2b1fcb85 up to **c68990bd**. Verdicts are by reading, unless a run is named. The runs were on 8b4ad6a8.

## 1. Changed tests

### Looser

| Commit | Change | Why it is looser | What restores it |
|---|---|---|---|
| 64330144 | The stories' model takes a record for an edit's own if it was put where a restore had removed the edit's record | The manual says that a call "never reaches another record that has taken the id". The old model excused only calls older than the restore. This excuses later ones too, and hides the story below. The rest of the commit, about a tablet's own creates, is sound | End `isOwn` with `return false` before `born`. All scripts and the 60 default seeds then still pass. Fix the story, or list it as open |
| 2ec727b0 | The script and the README's row of `old-sealed-upload-overwrites-unseen` are gone | That script shows the half that is not fixed, a silent overwrite. A safe refusal is left (part 2). The upgrade step that its entry cites is not in the changelog | Put both back |
| 916c64cb | `create-behind-delete-of-gone-record.story` was overwritten by an open bug's story of the same name | The old steps are in no file. They still pass, in a run | Add the old file under another name |
| 15a23e8f | The stories dismiss `lost_by_restore` after any call older than a restore is withdrawn | It is allowed for every such call, and demanded for none. The earlier manual has no such problem, and today's gives it only to a call that had been saved | Demand it exactly if the call was ever saved. Not run |
| 7812cd66 | A retry that a put has carried shows once | Minor. The old model demanded a doubled sum, against the manual, and that is mended. But where the model cannot tell whether the put carried the add, a read may now leave the add out | Do not revert: without that choice, seeds 1428 and 1440 and one script fail, where the model wants the add twice. Make `carries` exact |
| c9c2dbca | `restoreByKey` wants two chains or more, in place of two | Minor: these tests are themselves new, and only the one with `--afresh` needs more | Pass the number in |

This story passes today. Without the allowance of 64330144 it fails with "counts as saved, but it should fail as deleted". With `append z log=v2` for the patch, the item lands on the new record in B, with no problem. It was played by the stories' player, not on separate processes.

```
backup 1
office put z s=o1
sync
restore 1
patch z s=v2
office put z s=o3
office move z B
sync
```

### The rest

| Commit | Change | Verdict |
|---|---|---|
| 127e5871, c2f409dc, b30595c3, 90231585 | The model loses allowances for repeated retries, strangers, stale records and restores | Stricter |
| 20e25d76 | The stories' app always retries a put with its stale record | Stricter. Either value passes in some fields, but the merge was not checked there at all |
| 8bb01202, 1dc4e8f7 | The model demands the right outcome in place of a wrong one | As strict |
| 4b36627a | A retry may be parked at once, or wait after a cut or a kill | Allowed: the earlier manual has both. A cut or kill anywhere earlier in the story counts, which could be narrowed |
| 4c41d365 | A story ends with a sync of each waiting user | As strict |
| 5cc3390d, beec0516, 9ff1f00e | The checker reads whole lines, goes on after a wrong entry, which is still a violation, and plants two bugs in a changed line | As strict |
| bf8e0285, 59d021e8, a097b62c | Scarce nodes, more planted bugs, a shared tablet's race | Stricter. The older seeds, limits and workloads stay |
| d13ddfee | The fork test's calm looks may pass its deadline | As strict. It is a wait before the repair. Any unsettled look after the minute still fails, and twenty calm ones are still needed |
| b79bd5ce, aeac8ec0, 62aa4573 | Waits for a stopped connector and a closed tab; a line of progress is left out | As strict |
| 7c0afd5c, 43db56a6 | Tests and scripts follow the hold after a restore and the refusal of copied logs | As strict |
| a8f94c04 | An only user's edit without an author is a problem after a close | As strict, but of a changed promise: the earlier manual sent that edit. The cost is recorded |
| 35af4e65 | Two tests lose their halves for nodes of 0.4.0 | As strict. A new test demands that those nodes are refused |
| a93fb3be, 7c11c7d5, c68990bd, 140c17ab | A problem, or a review that applies, is demanded in place of silence or a refusal | As strict or stricter |
| 7ff13a41, a2432f1f, e243b702 | Three set-ups change to reach the same state after a fix | As strict |
| ed8ce69f | A backup's check need not name a damaged `access-sum` | As strict. The object is new, and the restore must still be whole |
| 1a659085 | Roundings are rejected | Stricter |
| 8bec3f03 | A tab's write may not be in doubt | Stricter |
| 47cd1a68, 8d05796f, 2ced4299, d49c6acf, d43995cf | Tests that are new in this range were adjusted | As strict |
| 44d05ac8 and others | CI repeats its failures; signatures and extracted helpers | As strict. No scenario changed |

### Deleted scripts of open bugs

Each was matched to a test, or to a stated reason. The deleted scripts were not played again.

| Scripts | Verdict |
|---|---|
| Eight stories | They are regression scripts now, with the same steps |
| `stories-fail-since-0.5.0` | Its seed, 7000070, passes in a run. No journal entry names it |
| `restored-store-withdraws-saved-call`, `retry-of-kept-add-counts-twice`, `undone-delete-drops-attach` | Each has a test in `client/set_aside_test.go`. No journal entry names those tests, and the last one's entry still lists it as left |
| `half-done-move-of-0.1.0-doubles-record`, `second-restore-parks-old-call`, `edit-before-dropped-need-false-conflict` | Not fixed, with sound reasons: each ends as a problem that loses nothing. The second's upgrade step is not in the changelog |
| `old-sealed-upload-overwrites-unseen` | Looser, as above |
| All others | Each has a journal entry and a new or stricter test |

## 2. Bugs said to have no fix

Nothing here was built or run. The verdicts rest on each argument and script. The code was read too for revisions, partial uploads and headers.

| Bug | Verdict |
|---|---|
| `revision-shows-recent-reservation` | **A fix is left to try** for what the script shows. The floor need not follow the true time, only something that rises as steadily. When the floor is well ahead of the clock, let the meta shard's leader keep that gap as an offset, and raise and pace reservations by the time plus the offset. Gaps then tell only the time that has passed, with no idle commits. The hint that a shard has reserved in the last few milliseconds would stay |
| `shared-tablet-users-read-one-copy` | **A safe refusal is left to try.** If the library holds a token with scopes, as in the script, it can refuse reads outside them, offline too. For a provider's token, it could keep the roles' scopes from the last sync. That this misses an app with no token is no reason to leave the rest |
| `unseen-renamed-user-escapes-revocation` | No fix: nothing links the name to the id. **A safe refusal is left to try:** record the revocation, and exit 1 for an unseen name unless a flag accepts that, as `restore` does with `--accept-copies`. The flag answers the objection about scripts. She could still sync, but no command would have reported success |
| `old-sealed-upload-overwrites-unseen`, the widened need | **A safe refusal is left to try,** which its entry names: a put that 0.3.0 had queued meets a conflict over the values that it replaces or removes. The sealed half and the dropped need already pay that cost |
| `restored-machine-passes-as-current` | CONFIRMED: the nodes cannot tell it from a pause. A hypervisor's counter would narrow it, and could be tested with a file in the device's place |
| `fork-goes-unseen`, the rest | CONFIRMED. No witness is left |
| `write-only-token-learns-of-records` | CONFIRMED. A true answer to a patch tells it, and the promises already said so |
| `cutoff-refuses-new-entra-tokens` | CONFIRMED. It is the safe refusal |
| `requests-keep-deleted-row` | CONFIRMED. Values cannot be both erased and kept for a replay. A key that the operator keeps would hide them, but not erase them. P9 does not name this exception |
| `partial-upload-dropped-early` | CONFIRMED. Nothing acknowledged is lost, and the earlier manual already says "or less if ... the node is short of room" |
| `trimmed-delete-of-0.2.0-revived` | CONFIRMED. The only refusal covers every new row for good, and the operator has nothing to decide it by |
| `fully-ticked-row-taken-for-header` | CONFIRMED. The row equals a header whose id column was renamed. It is the safe refusal, and a flag loads the file |
| `import-cannot-move-back-after-upgrade`, `step-4-does-not-stop-frozen-fields`, `upgrade-freezes-imported-fields` | CONFIRMED. Histories that need opposite outcomes leave the same state. Each is the safe refusal, and `--baseline` ends it |
| `nginx-refuses-dotted-id` | CONFIRMED. It is a refusal with no effect, made before any of our code runs |
| `second-tab-drops-first-tabs-token`, the rest | CONFIRMED. It is a refusal, and the edits wait |
| Signing in to the console needs a quorum | Not judged: no argument was given. It is a refusal |

## 3. Later changes

Another model that wrote none of them read the changes from c68990bd up to **da5faf6e**, and ran nothing: all six looser changes are restored, and two later ones are looser.

| Commit | Change | Verdict |
|---|---|---|
| d55caeeb | `edit-on-old-row-follows-earlier-edit.story` is deleted | **Looser.** Its steps are in no other story, and no reason is recorded. The commit's new test has two moves and one cut sync, where the story had three of each and a return to the first region. Put back the file of 94a168f3. If it fails, fix that, or list it as open |
| b7e165c7 | The script of `revision-shows-recent-reservation` gives way to a unit test | **Looser,** minor. The test checks only the new arithmetic, and would pass if the floor never used it. What the entry lists as left has no script and no row in the README. Keep the script's steps as a test that must pass, and list the rest |
| 9b459956 | The model no longer excuses a record that is put after a restore | Stricter. **Restores 64330144.** The story, with creates for its puts, is open under `restore-brings-back-stranger` |
| 0553b4d2 | `old-sealed-upload-overwrites-unseen` is back, unchanged | **Restores 2ec727b0.** The README has its row too |
| e6ad6300 | The overwritten story is back, unchanged, under another name | **Restores 916c64cb** |
| ee658e4e | `lost_by_restore` is demanded exactly if the call was ever saved | Stricter. **Restores 15a23e8f** |
| da5faf6e | A read must show a carried add once | Stricter. **Restores 7812cd66** |
| 5850b67f | `restoreByKey` counts the chains exactly | Stricter. **Restores c9c2dbca** |
| 6474c06a | Revoking an unseen name must exit 1, and its script is gone. Two set-ups pass `--accept-unseen` | Stricter. The script took a refusal for a pass, and a test now demands one |
| d55caeeb | The script of `edit-without-position-reaches-stranger` deletes before the edits | As strict. It shows the half that is open. The fixed order has a new test, though with a hand-made upload in place of a tablet of 0.5.0 |
| d55caeeb | The script of `cut-sync-hides-edit-of-returned-record` is gone | As strict. A test of the cause replaces seven seeds that depended on timing |
| fe36ae3c | One more member must reject its feature | Stricter |
| f0bd1264 | A test's helper gains a field, which is zero in the older tests | As strict |

The story and the script have since been put back.

## 4. Changes after da5faf6e

A third model that wrote none of them read the changes up to **130bad14**. It judged the stories' model by the manual of da5faf6e. Verdicts are by reading, unless a run is named.

### Looser

| Commit | Change | What restores it | Restored |
|---|---|---|---|
| 279df1b2 | The planted leader that asks no majority patched a line that was gone, which failed a run | Patch the new line | By 4aa2136e |
| baaf8136 | A time limit of CI went from 30 to 50 minutes | Put it back | By a7ffb8f2 |
| dbf6561e | A pending move may show in its source or its target. The manual said the target, and was changed | Demand one | By 452e9204, for the changed promise |
| d7ea399d | A put may or may not set a sum whose add met `removed`. In a run, the library did both | Demand one | In part: 452e9204 narrows and lists it |
| 7b82fd86 | An edit may fail, or reach the earlier holder of its id that a restore brought back | Demand the failure, which passed 60 seeds | No |
| 6d60c3e1 | A retry that has counted may also fail, if its record is gone | Take the choice out of `decide` | No |
| 8ce14691 | A retry whose sum a namesake has carried may count or not | Demand that it counts | No |
| 4e825b8e | `move-behind-one-that-cannot-apply.story` is deleted, and still fails in a run. Its bug keeps a row and another story | Put it back | No |
| 71dc988f | `withdrawn-call-called-lost.story` is deleted. It passes in a run | Keep it among the scripts | No |
| a5cc0ab7 | A tablet visits an old node until that stops. One visit had to be enough | One visit, with more patience | No |

### The rest

| Commit | Change | Verdict |
|---|---|---|
| b54e2f68, a03804c6, 65a30469, 6af9ee41, d1e365f1 | Two choices become demands; the store's invariant; swaps of replicas; scripts that must pass | Stricter |
| 92bb7633, 53a35b3d, the rest of d7ea399d | The model follows sums, a clone's retry, a record on two rows and one outside the needs | Allowed by the earlier manual. An edit may now reach a stranger whose move a restore has undone, as it does one that never moved |
| c6cf90c6, d1745295, 2e2296ca, ac97d88e | Edits of an unknown author are parked, and a rehearsal is final | As strict, of changed promises |
| 642535db | A tablet's retry that would spoil a sum must be `impossible` | As strict, but the earlier manual gave that code only to the office's review |
| 81a5165e, 1846abbe, 1e7e8c54, 678224ba, 34441665, 9a1594a7, a144d6a4, a8f0102f, fb357214, 56c83b69, f64e33fd | Set-ups, helpers, and how CI shares out tests | As strict |
| 01c168c3, 25a6a6ec, 6bc3b9b5, e4f36f8d | Open bugs' scripts show what is left, or mend their control | As strict. The fixed cases have tests |
| Other stories that left the open bugs | Their steps are in other files | As strict |

Each row that left the README has an entry and a test, and a new row for what is left. The deleted `check` scripts were not played again. The exceptions:

- `append-shows-twice-on-returned-record` and `needs-under-live-come-by-place` left too early. The first is back, and the second has since been fixed.
- `unseen-user-edits-as-only-user` still holds for edits that 0.5.0 queued, with no row or script.
- `reboot-moves-leader` left after 12,000 runs had passed. Its cause is not proven.

### Bugs said to have no fix

These rest on the entries and scripts. Nothing was built.

| Bug | Verdict |
|---|---|
| `header-among-words-taken-for-data` | CONFIRMED. It has the bytes of a sound file |
| `upgrade-refuses-waiting-condition`, `recover-parks-unanswered-edit`, `repeated-create-and-move-fail-edit` | CONFIRMED. Each is the safe refusal, and what would decide it is not stored |
| `unaware-old-node-saves-writes`, a node that returns | CONFIRMED. It sees what it would after a power cut |
| The same for a cluster that ran on, and `undeclared-rehearsal-stops-cluster` | **A safe refusal is left:** `tablets release` demands `--replace` or `--rehearsal` if it cannot reach the old nodes. Scripts would need that flag |
| `import-filter-makes-false-conflicts` | **A fix is left:** begin a larger filter when one is half full, for a few bytes a value |
| `user-without-token-reads-whole-copy` | **A safe refusal is left:** show him only what every known user may read. Where the store has known one user, only showing nothing helps |
| `edit-without-position-reaches-stranger` | No fix. **A safe refusal is left,** which its entry rejects. It costs only old tablets' edits of reused ids |
| `own-cursor-skips-newly-readable` | **A safe refusal is left:** a hash of the scopes in the cursor, and a parameter that accepts a change |
| `copied-store-doubles-mended-edit` | **A safe refusal is left:** park the waiting adds and appends of a mended record |
| `computed-photo-stays-closed`, `mended-edit-shows-twice-mid-sync` | **Fixes are left:** name each field's source column; trace why two tries failed |

### The mended checks, with their subjects broken

The reader had mended none of them. All were run on e4f36f8d or a little later.

| Check | What was broken | What it said |
|---|---|---|
| The simulator's audit | A writer has failed, and the tablets' digests are spoiled | 18 violations, and an unchecked region. With the survey's spoiled alike, only the region |
| The run's verdict | It ignores unchecked regions | **Passed.** With the test of c9524c3d: "a run that is unchecked passes" |
| A second receipt | The witness takes any | Its test fails. A server that gives repeats another position failed two simulated runs, though no violation that they printed was of this check |
| Survivors that are no site | Mending redoes no departure; no arrival | "record 24 is in 2 regions"; "in 0 regions" |
| A surviving site | A move does not wait for the other site | Steps were redone, in both cases |
| The stories, 60 seeds, without the store's own invariant | An append behind another edit is not shown; pending shows as saved; a move leaves its source | 13, 26 and 9 seeds fail. The three planted bugs are caught too |
| A cut-off node | The tablets' barrier is skipped; a leader asks no majority | "a leader that is cut off has answered a tablet", in 5 runs of 5 each |
| The chain | Its own planted bug, which blanks entries | "leave shard 2 with 102 records ... and its next base has 190" |
| The delete that the meta shard missed | Creates and deletes await no reservation | "the new record has the revision 1, and the delete 1002", and likewise after the leader's failure |
| The console's top line | Every node has a false notice | The verdict is not good |
| A recalled call | The checker ignores positions | Its test finds a wrong receipt passed |
| The race of amendments | No limit on the wait for a turn; a change of ranges is ignored | **Passed both.** `TestUnderLiveEditsAndNeedsCostTheirOwnBytes` caught the second |
| Open bugs' scripts | One passes; one cannot set up; a fixed one fails | "the bug no longer shows"; "never got as far as the bug"; "it must pass" |

The movers' schedule and the rolling upgrade were not broken, and `connected-day` was not played again.

**Allowances are left** that the manual does not give: [ten that are listed](stories.md#what-the-model-allows-beyond-the-manuals-words), and those above. Skips are for a missing program, flag or feature of the machine, but for one in `server/files/clock_test.go`, on a machine that is too slow.

## 5. Changes up to 68186d76

The same reader went on to 28798721. By then 7b82fd86, a5cc0ab7 and the two stories above had been restored.

| Commit | Change | Verdict |
|---|---|---|
| 3e34ca90 | Three allowances that had been called looser leave the stories' model | Stricter |
| 00ec5c95 | No sentence of the manual passes the script of kept requests | Stricter |
| 7b876989 | A test's set-up | As strict |
| db03d5cc | A process that edits without a token names its user | No longer covers an edit with neither a token nor a user |
| 772b9591 | A story loses a step that the player skips | **Looser** |

## 6. Changes after 68186d76

A fourth model that wrote none of them read the changes up to **b1ffbe3a**. Verdicts are by reading, unless a run is named. The runs were on ad964c25 or later. No checker or model changed in one commit with the code that it judges.

| Commit | Change | Verdict |
|---|---|---|
| e639bb8f | The script of `clones-list-call-twice` is deleted | **Looser.** It still fails: the call is listed twice, though in a run it counted once. It is back unchanged, with a row of rank 3 |
| 0a55e469 | Two stories move a namesake | **Restores 772b9591.** Both fail in a run from before their fix, where the shortened story passes |
| 02437428 | An edit with neither a token nor a user must be parked | **Restores db03d5cc,** for the changed promise. The browser skips this case, and has its own |
| df0a8217, 6f5779f6, 1b013f64 | The stories' model demands appends in view, and loses allowances | Stricter |
| 7fa09384, 68ab022b, c15dbdd0, 18ec1218, a9981fb4 | A skip goes; all users' edits and problems are counted; more calls and assertions | Stricter |
| 1a249ae0 | The store's invariant lets a waiting request explain a pending row in any region | It accepts more, and rightly: the older `TestARequestIsShownOnItsRowInEveryRegion` demands that state |
| bfe6abbf, 2fcfe4f9, 8bf46ea9 | A user who has had no token sees less, and so does the next user | As strict, of changed promises |
| 43e2d570 | A test's add is marked as made after the recovery | As strict. The unmarked add is now parked, which 83e57f0c demands and the README lists |
| ace2cb76 | Transcripts pass over a slow call's notice | As strict. No transcript expects the notice, and none promised an answer in five seconds. All other output is still compared |
| 25fa1a8a, 7ba77ffa, 300cb3ef, b0518aa7, 3cc1bcb1 | Four scripts show what is left of their bugs | As strict. In runs the old forms pass, the new ones fail, and their controls pass |
| 58aa9f83, 40c1b81b, b9007e4c, 015fdc75, 1a59556e, 504f1735, ad964c25 | Arguments, helpers, comments, one more step, and marks for controls | As strict |

### Rows that left the README

The old scripts of `copied-store-doubles-mended-edit`, `own-cursor-skips-newly-readable`, `quota-filled-twice-locks-edits-in` and `apply-reorders-move-and-delete` pass. That of `rehearsal-ahead-of-clock-stops-running-cluster` stops at the new refusal, which is its fix.
Two rows had no script. A tester's for `append-shows-twice-on-returned-record` passes, and the test that found `starved-node-exceeds-memory` peaked at 170 of 256 MiB in one run.

Of the testers' first 30 scripts, 27 pass and two have rows. That of `resolveall-refuses-authorless-move` fails, since it follows advice that the changelog no longer gives. No release gave it, and the refusal is the manual's.
Of their 18 later ones, 12 pass and six have rows, of which two share one.

### Remainders that had no row

| Remainder | Verdict |
|---|---|
| A release with a copy of the profile does not look again for withdrawals | **A bug,** and not the README's limit: in three runs of three, a revoked tablet read new records. 6c5ee361 has fixed it. Evidence that has gone still gets only a warning |
| A query counts the store's other tables | No bug, but **a join counts hidden records:** `join-counts-hidden-records` |
| A native disk that is filled twice | **Open bug:** `disk-filled-twice-locks-edits-in` |
| Calls that 0.3.0 left no trace of, and older feed cursors | **Open,** with no fix in sight: `old-state-tells-too-little` |
| Violations in recorded recoveries that nobody traced | **Open** until they are: `untraced-recoveries` |
| `verify` compares no receipts, and replays one chain | No bug. The manual claims no more |
| A revocation in a folder that a restore is not given | A stated limit |
| A pruner that dies before it has put a file back | Within the promise, which sets no time for an attachment. `verify` names it |
| A new tab that edits without a token signs the others out; a frozen tab's edit is parked | Stated in the manual. Nothing is lost |
| An absent user's lost edits wait, and hold up later ones | Stated in the manual, and `Withdraw` ends it |
