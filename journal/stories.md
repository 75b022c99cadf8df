# Stories against a model of the manual

## The problem

Release 0.4.0's checker judges servers well, and the tablet's queue badly: its apps keep their needs, change users only in runs with restores, and are judged by their end.
An hour of rough random stories found eight bugs that it had passed. That tool's model was "apply the calls that did not fail", so it disagreed with 53 of 197 stories, and each had to be read to tell a bug from a fault of the model.
We wanted a model that is exact enough for a disagreement to mean something, written from [the manual](../docs/client.md), and fast enough for 100,000 stories.

## Options

| Design | Why not, or why |
|---|---|
| Predict one outcome | After a lost reply the server may or may not have decided a call, and a cut sync leaves each group at one of several versions. One prediction needs excuses, and the eight bugs lived in those |
| Learn the truth from the wire, as the checker's tap does | Exact, but it needs a decoder of uploads, probes and vacated calls, which were being redesigned that day. It would also share the library's idea of what a call is |
| Learn it from the change feed | A call that fails or changes nothing leaves no change. A marker edit would change which calls can follow their record |
| **Keep every world that the manual allows** | Chosen. It reads only what an app and the office can. It ran unchanged on 0.4.0 and on the redesign |

Only the last was built. A world is a comparable struct of interned pointers: each id's versions, each call's outcome, and the versions that each copy may be at. A sync adds the worlds in which more calls are decided, and each reading drops some.
Functions that have a choice ask a `choices` for it, and are run once for each combination, so the rules read like the manual's table of edits.

Three decisions mattered as much as the model:

- **The link ends TLS, and holds a sync between frames.** A cut by bytes cannot fall between two frames of one TLS record, and means something else after each change of the library. "Until receipt 1" stays true, and other steps can go on while the sync is held.
- **Scripts are relative.** `patch x` means wherever x is shown, and `put x a=1` the form as shown. So a seed is a story before it is played, and taking out a move does not make the later steps void. Stories of 30 steps shrink to 3 to 10.
- **Each story has a random subset of the ingredients,** with random weights. Stories that share their backups and restores share a cluster, a hundred at a time.

## Speed

One node in virtual time, stores on tmpfs, one process for each core. The first version played 20.7 stories a second on one core (200 stories in 9.65 s): SQLite's writes took 36%, the node 10%, TLS handshakes 8%, and the model under 5%.
With stores on the disk it played 9. The final one checks more and has longer stories, and played 10 to 11 a second on a core of a busy machine. That misses the aim of 20.

The model blew up five times, each time as a product that needed to be a sum:

| What multiplied | Cure |
|---|---|
| Choices along a chain of calls | Drop equal results after each call |
| Combinations of fields that an author may expect | Fields merge one by one, so keep each field's values only |
| Orders of calls to different records with one id | Keep one order for each end state |
| Codes that a failed call might have had | Keep the one that it has |
| Optional calls in the view that change nothing | Do not note them |

A story that still passes 300,000 worlds fails as `model`. It is undecided, not passed.

## What it found

On 0.4.0, a script for each of the eight known bugs of the library fails. Random stories with a few chosen ingredients found four of them by themselves:

| Bug | Found within |
|---|--:|
| `shared-tablet-sync-leaves-record-stale` | 8 stories |
| `followers-conflict-with-failed-call` | 48 |
| `cut-sync-makes-edits-miss-shown-record` | 87, and that once in 1,500 |
| `cut-sync-hides-edits-of-moved-record` | 1,500, several times |

The other four were not picked out. Each needs five or more particular steps, and stories that could reach them end earlier at one of these. The runs were of up to 1,500 stories, and only the first failures of each kind were shrunk.

On the redesign, in the 75 minutes after it landed, it found some 30 causes. Those that are fixed are scripts in `internal/lab/stories/testdata`. The worst lost values in silence:

- A put or a delete of a record outside the needs counted the store's hidden copy as seen, after a reopening or a refused `Apply`.
- When a call failed, later edits in the record's new region were changed as if they had seen it, though reads there had never shown it.
- On a clone, a call that failed behind a parked one was not passed on, so a put kept a field that it had left out.

The share of stories with all ingredients that fail fell from 18% (106 of 600) on 0.4.0's queue to 0.16% (97 of 60,800), through fixes to both the library and the model.

## The tail

All 97 were then shrunk. About 40 had [one cause](outlines.md), some 30 were of what reads show, and about a dozen were the model's. 96 now pass, and the other is `clone-doubles-retried-add`.
The worst had the mildest name: a missing conflict was [an add that counted twice](bugs/clones-share-a-receipt.md). Fresh seeds gave [a family after restores](bugs/restore-lets-calls-overtake.md), and a sync that purged what was needed again.

| Fresh seeds from | Played | Failed | The model |
|--:|--:|--:|---|
| 100,000 | 9,000 | 13 | With 19 allowances beyond the manual |
| 110,000 | 6,900 | 21 | With about half of them |
| 130,000 | 24,000 | 37 | With nearly none, after the fixes for the 97 |
| 400,000 | 29,800 | 27 | At `439ba2e0`, where it still let a clone's retry count twice |
| 510,000 | 10,000 | 4 | At `f39f5101` |
| 700,000 | 16,000 | 4 | At `4da02979` |
| 720,000 | 20,000 | 8 | At `37a0fd79` |

The 27 were traced to [order](bugs/call-overtakes-one-that-is-sent-back.md), [drafts](bugs/draft-counts-on-wrong-edits.md), [clones](bugs/aborted-call-took-no-number.md) and [reads](waiting-edits.md). Again the mild names hid the worst:
a needless conflict was a call that had been overtaken, and another, with one field changed, a put that lost a value. Four seeds still failed once their shrunk story passed, so always play the seed again.

**100,000 stories do not pass yet**, and no run was that long. About one in 2,900 fails, nearly each for a cause of its own. Of the last 16, two were [a call that outlived a failed condition](bugs/dependent-outlives-condition-that-moved-twice.md), and none counted an edit twice.
CI plays seeds 0 to 1,999. Library and model were mended until those passed, so they guard against regressions and are no sample.

These seeds failed then, with `-only SEED`; [some are mended since](#a-later-sample). The verdicts come from reading their shrunk stories.

| At fault | Seeds |
|---|---|
| `needless-problems`: a conflict with the tablet's own failed or parked edit | 184103 184414 737264 738707 |
| The same: a create fails as `deleted` behind a delete that did | 307472 |
| The same: a call made after the cloning is parked, after two restores | 734653 |
| `doomed-move-misdescribed` | 300274 713968 |
| The library, not traced: a clone shows an append that the other copy has saved and then removed | 737051 |
| Open in the manual: whether a create replaces a record that an earlier delete of its name has failed to, if that record was elsewhere meanwhile. It does | 5692 |
| The model: a put removes a field that reads did not show, after an earlier put has set it | 112584 166300 |
| The model: a put does not repeat a parked append, and a create does not conflict with the tablet's own | 710474 185796 |
| The model: how the gone record of a move is shown | 135114 165924 308179 |

Seed 404557 took the model minutes, since `uncover` made a choice for each field of each failed put. With one choice for all fields of a thinned expectation, it takes half a minute. A smaller key for `expects` did not suffice.

Most of what is left has one root: the store knows a record only by region and id, and guesses whether two names are one record. An identity in each downloaded record would end that, at a cost in every row.

## A later sample

At `216ebe12`, 15 of 29,000 fresh seeds from 1,000,000 on failed. Runs on [an unfinished patch](waiting-edits.md#rows-in-transit) found more, whose shrunk stories fail without it too. The verdicts come from reading.
None lost an edit without a problem, or stored one twice.

| At fault | Seeds | Fixed |
|---|---|---|
| Reads show an append twice, behind moves that a restore has undone: `restoreArrival` counts only the target's edits | 1009426 | Yes |
| Reads show or hide the wrong record while edits wait, where creates, deletes and moves use one id in two regions | 1008304 1207819 1208274 1314023 1300455 | |
| The office lists a call twice. After a restore one copy of the store hands it in, and the other, told `out_of_turn`, sends it in a new upload, which gives it a new id | 1305297 | |
| After a restore, `hasLostTrack` takes another record with the id for the same: a needless abort or conflict | 1100020 1100360 1201486 1300198 1303776 1309449 | Yes |
| The same, where the later author saw a record | 1207722 1117124 1014272 | |
| A move is aborted with an edit of another record in its target | 1104477 1303238 1112308 | The first two |
| The model takes back a failed add twice | 1100039 1310009 | Yes |
| The model: what a clone shows, and a conflict with the other copy's value | 1301924 1206115 | Yes |
| Not traced | 1100031 1302655 1109955 1207706 1208368 1211001 1211358 1216659 1312130 1312289 | |
| Too many worlds | 1206526 1310265 | |

Of the earlier seeds, 737051, 5692, 737264 and 738707 now look like faults of the model, and 185796 like the library's, with the cause of 307472. The shrunk stories of the first four now pass, as do those of 112584, 166300, 710474, 135114, 165924 and 308179.
Freezing the edits behind a delete that finds nothing mended the other two, but showed a create merged with its record's stale row (1014922), and was taken out.
The model's [three wide rules](changed-tests.md#rules-that-a-second-reader-found-too-wide) have been narrowed. Nobody else has read these changes to the model.

## Where the model was wrong

It demanded these, and the manual does not:

- That a call fails in its first region or its last. It fails where its records part.
- That a withdrawn call aborts those whose authors never saw it, or that a condition which failed in one history aborts calls in another.
- That `.At` covers no download if it names the place that was shown, and that a failed put covers the fields that it leaves alone.
- That a create knows nothing of the tablet's own saved delete, when a restore makes that fail.
- That the office lists values that had lost before a restore.
- That the gone record of a pending move shows as its author saw it, and not as it was last known.
- That a failed put covers a field through which a later author has seen a rival's add.
- That undoing a call after a restore brings back what it replaced, though somebody else has replaced its value since. And that two undone adds leave 0 where there was no field.

Most of its blow-ups ended when conflicts were judged as each call is decided, and not after. That also names a failure after its cause.

## Wrong guesses

- That the manual would decide most disagreements. About half were silences, such as whether reads show a record with an unsaved edit outside the needs, or a move whose record has gone. Most have a sentence now.
- That a failed edit can simply be left out of what later authors saw. A download may have changed the field beneath it, unseen, so the later author still expects what the failed edit's author did.
- That "the record" of a call is clear. A create that meets a redirect, and an edit made after a restore has undone a move, each needed a rule.
- That the tail would end. Each round of fixes cut the failures by a half or more, and what is left takes three or four features at once.
- That a clone's retry is a new call, since the manual lets a clone carry on with new edits. The model was widened so, and a second reading showed that it hid a double. It is strict again.
- That each allowance stood for a bug. With a switch for each, five were not used once in 9,000 stories, and four stood for rules of the manual that the model had only roughly.

## What the model allows beyond the manual's words

Nothing counts these, so the share of stories that fail is a lower bound. No bug was planted to show that one passes. Each follows from [the manual](../docs/client.md), or belongs to an open bug.

| It accepts | Where | Because |
|---|---|---|
| A put that repeats a parked edit's fields | `replay`, `merge` | "A put gives the record its fields even if an earlier edit fails", and only "a parked add or append" is excepted |
| A conflict with the tablet's own parked edit, which the other copy has not saved | `replay` | [`needless-problems`](bugs/needless-problems.md) |
| A clone that parks the retry of an inherited add | `judgeParked` | It "may park a call that retries an older add" |
| A parked call that was made after the cloning and before a reopening | `open` | It "carries on with the edits made since it was opened" |
| Any code for a call that may be aborted | `judgeEndings` | Such calls "become problems too", with no code named |
| With a clone, a failed call from before a restore that the office lacks | `judgeFailedCalls` | [`clone-loses-listed-call-in-restore`](bugs/clone-loses-listed-call-in-restore.md), whose story ends this with the step `strict` |
| A waiting edit of a moved record that does not show on every row, until a whole sync has run undisturbed | `show` | A tablet "can show the record in both or in neither meanwhile" ([promises](../docs/promises.md)). `judgeAppends` demands an append on some row whenever its record shows, and after each whole sync |
| A record that leaves the needs during a sync, and hides an edit that was made during that sync | `judgeAppends` | It would leave the view with the next sync anyway (seeds 43000772 and 43002517, of moves and needs alone) |
| A pending move of a record that has gone, shown as any version since its author's | `lastKnown` | It shows "as it was last known" |

Three that excused [`waiting-moves-misshown`](bugs/waiting-moves-misshown.md) are gone: a hidden append behind the tablet's own move, either of two records that come to one name, and a failed edit on a pending move's record.

One more had neither, and is gone: a delete of a mix of the records that its author may have expected, if those were over 32.

The stories skip an `Apply` whose outcome the manual leaves open, and never review a refused call or look at the region that lists it.

It plays no `Live`, attachments, scopes, erasure, damage or node faults, and does not read the change feed.
