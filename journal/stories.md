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

The share of stories with all ingredients that fail fell from 18% (106 of 600) on 0.4.0's queue to 1%, 0.2% and then 0.15% (61 of 40,000), through fixes to both the library and the model.
What was traced and is not fixed is in the README's known issues, each with a story in `internal/lab/openbugs`. Of the rest of that tail, part is the model's: too many worlds, and a call that fails at the first of two regions on its way.
So **100,000 stories do not pass yet**.

CI plays seeds 0 to 1,999, which do. That range was set before the last five ingredients were let in, and was never changed. But library, model and manual were mended until it passed, so it guards against regressions and is no sample.
Beyond seed 6,800 about one story in 550 fails, at which rate a fresh range of 2,000 would pass about three times in 100.

The longest run, with the library of `a3395a30`, was stopped after 60,800 stories, of which 97 failed and at most 123 needed the named allowance. Seed 1172 is CI's, and passes since the model [was widened for it](changed-tests.md#release-050).
Only batches that ended are counted. Seeds 12000 to 12199 timed out in the model, and 32 more batches of 200 were under way; in those, 62611 and 63477 had failed as `view-pending`. The run of 40,000 leaves out 12 failures in the same way.
A failure's name comes from the last world that was dropped, and can mislead: six of the seven `saved` that were shrunk show an `overwrote` behind the tablet's own failed call.
Only some of the 97 were shrunk. Two that leave wrong values on the server, 44082 and 53938, are now among the open bugs. Trace these next: the others of that kind, and 48653, which ends at the empty place. 52720 and 59676 list an applied call for the office, and in 27083 a clone is not told of a conflict.

| The check that failed | Seeds |
|---|---|
| `view-pending` | 1172 11343 16290 17119 21704 21985 23630 27458 28207 28771 31221 31402 33528 35438 35681 37661 38849 38959 41207 47068 47858 48459 59025 9458 9578 |
| `false-overwrote` | 11998 19433 19446 23984 27612 28173 32047 33222 34156 37038 38057 38669 38670 38680 39211 49148 50190 52830 53925 55498 61424 6808 7143 8696 |
| `saved` | 13119 17906 21254 22179 26319 30223 30352 32695 36859 37456 40803 46182 49435 56076 60233 |
| `false-changed` | 20903 22117 32644 35630 40305 57519 7148 |
| `model` | 11948 14652 35371 51804 52193 9874 |
| `view-missing` | 11981 21587 36855 41340 44805 |
| `server` | 12246 27545 44082 48653 53938 |
| `no-conflict` | 27083 52430 |
| `false-aborted` | 46755 61822 |
| `office-twice` | 52720 59676 |
| `office-conflicts` | 24290 |
| `false-precondition_failed` | 25333 |
| `view-saved` | 39027 |
| `view-synced` | 53910 |

## Wrong guesses

- That the manual would decide most disagreements. About half were silences, such as whether reads show a record with an unsaved edit outside the needs, or a move whose record has gone. Most have a sentence now.
- That a failed edit can simply be left out of what later authors saw. A download may have changed the field beneath it, unseen, so the later author still expects what the failed edit's author did.
- That "the record" of a call is clear. A create that meets a redirect, and an edit made after a restore has undone a move, each needed a rule.
- That the tail would end. Each round of fixes cut the failures by a half or more, and what is left takes three or four features at once.

## What the model allows beyond the manual's words

A model that wrote none of it read the code against the manual. The list comes from reading: no bug was planted to show that it passes.
Only `clone-hides-waiting-add` is tolerated by name and counted. Nothing counts the others, and `strict` does not turn them off, so the share of stories that fail is a lower bound.

| It accepts | Where | Known issue |
|---|---|---|
| On a clone, a waiting add that does not show | `leavesOut` | `clone-hides-waiting-add` |
| A conflict with the tablet's own edit, which is parked or has failed after a restore | `replay` | `own-edits-conflict` |
| A create or a move that is aborted for a failed call that was to free its id: in another region, or in its own after a restore or a move | `depends` | `own-edits-conflict`, in part |
| A waiting edit of a moved record that shows in any region where that has been, or in none | `show`, `mayConcern` | `waiting-edits-shown-on-wrong-record` |
| A listed put that removes no field | `lists` | None. `TestAPutIsHandedInAsWhatItsAuthorChanged` checks it |
| An `aborted` call that the office lacks, though it depends on one that could not follow | `judgeFailedCalls` | None |
| Behind a failed edit, a rival's value that is replaced **with no conflict**, if any read had ever shown it: also on the other copy, or in another record with the id | `uncover`, `hasShown` | None |
| Behind a failed edit, a delete that applies though the record is a mix of states that its author may have expected | `obstacle`, `thin` | None |
| A withdrawn call that has applied, on a clone or if it was made before a restore | `withdraw` | None |
| After a restore, a put that is listed as a patch of any of its fields, or of none | `holds` | None |
| After a restore, a call that fails as `moved` or `deleted` though its record is there, if that had moved meanwhile | `mayHaveLostTrack` | None |
| A call of two records that does not follow if either was ever in a third region, even by the same route | `mayHaveParted` | None |
| A call that is aborted for a failed guard in another region, if the two regions ever shared a record with the id. A call that may be aborted may also fail with any code | `mayFollow`, `judgeEndings` | None |
| A parked call that no other copy can have sent: behind a parked guard, or made after the cloning and before a reopening or a restore | `judgeParked`, `open` | *clone-parks-new-call*, in part |
| A put that repeats a field that a failed edit had set, at the price of a listed conflict | `merge` | None |
| Reads that leave out an edit that the copy tells will fail, or one of two records that come to one name | `layOne`, `fits` | None |
| On a clone, an inherited call laid over a copy that holds it | `show` | None |
| A pending move of a record that has gone, shown as any version that its region ever had, even one older than the last read | `show` | None |

A row without a known issue is a gap in the test, and need not be a bug: which of them the library uses has not been checked. It does park a new call behind a parked create, and that story failed until the model allowed it.
The stories skip an `Apply` whose outcome the manual leaves open, and never review a refused call or look at the region that lists it.

It plays no `Live`, attachments, scopes, erasure, damage or node faults, and does not read the change feed.
