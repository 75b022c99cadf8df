# The recorded load on 0.7.0

An independent tester (a model) played [the recorded load](../bench/record/README.md), and two older ones, on four cores of a machine whose load was between 50 and 290. No failed run was repeated.

**Of 32 whole runs of the mended load, 23 held, 8 showed a fault of the product, and one cannot be judged.** Some of the 23 held only once a false alarm had been mended, as the table says. No run lost or doubled an acknowledged upload, or left a tablet unequal. The faults are of forms and of what a tablet shows.

## What is promised, and what the records check

| Promise | Checked by |
|---|---|
| The brief's four: saved and once; one order; equal at a version; never partial (P1 to P5). Fresh (P6). Nothing vanishes (P7) | The record and the history |
| A call is whole; dependent calls; nothing unseen is destroyed, open forms included | The record and the history |
| The feed, exports, moves, reused ids, revisions, reviews | The record, and the history but for reused ids |
| Restores and `recover`: once, or parked and at the office; nothing invented; one moment; one region | The record |
| A rolling upgrade keeps every promise | The record, and the live load |
| Everyone finishes; no repair; no final refusal for a fault; no node stops | All three |
| Need to know (P8), files, rules, revocation, imports, resolutions | The history |
| Deleted data leaves (P9), PostgreSQL, browsers, access across a restore, copies of a store, power cuts, failing disks | **None of these loads** |

## Changes to the checker

It was written for 0.5.0. Each change follows a sentence of the manual.

| Change | Why |
|---|---|
| A call may be parked, but only as `outcome_unknown` and after a restore. It may then be in what was restored | [The rule for restores](park-after-restore.md) |
| New: a parked call is listed, or is a conflict, or has applied | The edit that finds its record gone is a conflict, and the list has only the rest of its call |
| New: a call on records that never moved is not parked | So that parking excuses nothing |
| Part of a call may be in the record that `recover` has mended | [Mending](mended-edits.md) |
| An epoch's first state is read once two readings agree | A half-done move could end between two tables |
| A record outside the ready needs need not be fresh | It shows only for its waiting edit |
| An own edit may show on the other copy of a record that has just moved | A tablet's regions are not in step |
| Stricter: a live tablet's delete destroys nothing unseen | A download between the read and the edit is no excuse any more |
| New: forms, of which half name their record | A form replaces only what it showed, or a conflict holds that. It revives no record |
| A put behind the tablet's own failed delete may replace what that delete had shown, and a form has applied if a conflict holds its value | False alarms of the new checks |
| New: half of the exports may read only two regions | For the fix below |
| New: reviewers look at a parked call's records, and force it if they lack it | As the runbook says |
| In the history's load, every edit names its record, and a live tablet is judged as strictly as any | Without `From`, the manual allows needless conflicts, which that checker calls wrong |

## The runs

| Code | Run | Result |
|---|---|---|
| 8ba60184 | The record as it was, with a restore | Could not start: a port was taken |
| | The same | 228 parked edits, which it did not know of, and one edit missing behind the tablet's own waiting delete, which was `waiting-moves-misshown` |
| | The history as it was | 206 needless conflicts and their effects, for want of `From` |
| | The history, mended | Held: 519,375 checks |
| | No restore | Held: 198,074, once the checker knew that another user's patch keeps a form pending |
| 5f927e71 | Six runs | Could not start: the tester's build had failed |
| | A restore, and one with `--at` | **1.** Two parked calls were not listed (a) |
| | A rolling upgrade | Held: 233,766 |
| | `recover` with torn moves, three runs | One parked call not listed (a), and two forms in the unread feed; **2**, four not listed (a), and an edit on its record's other copy; **3** |
| | `recover` under faults | Held: 147,557 |
| | A restore | **2**, twice |
| | A restore, and one with `--at` | Held: 146,684 |
| | The live load, with an upgrade | Held |
| 37be3f83 | An upgrade, and then a restore | Held: 199,041, after a false alarm about a put behind a failed delete |
| | Pauses and cuts | **4** |
| | `recover` with torn moves | Could not start: a port was taken |
| | `recover` under faults | **5**, which the checker only counts |
| | A restore with a tie-breaker, wiped disks and kills of all nodes; two restores | Held: 111,832; 177,574 |
| | `--at`, and then a restore | Held: 135,889, after the same kind of false alarm |
| | The history, on five nodes | Held: 728,935 |
| f7c03f1c | `recover` with torn moves, twice; an upgrade and then `recover` | Held: 98,681; 148,185; 153,686 |
| 6286af21 | Two restores; an upgrade and a restore; `recover` under faults; pauses and kills | Held: 122,497; 176,308; 112,330; 226,719 |
| | `recover` with torn moves, twice | Held: 103,570; 92,082, after a false alarm about two forms that conflicts held |
| | The history | A paused node was ended by SIGHUP, which neither the load nor the product sends. Its sender is unknown. All else held |
| | The live load, with an upgrade | Held |
| e90b0d34 | Two restores; `recover` with torn moves, twice; pauses and kills | Held: 115,964; 110,461; 119,994; 192,918 |
| | An upgrade and a restore | A tablet of 0.6.0 hid its edit behind its own move, which is that release's `waiting-moves-misshown` |
| | `recover` under faults | **6**, before the recovery |
| | The history; the live load, with an upgrade | Held: 466,630; held |
| 9ea615bc | A restore; `recover` under faults | Held: 137,412; 107,875 |

(a) Each had met `deleted`, which the office has as a conflict. Those records lack the conflicts, which were read from then on.

## What they found

1. **A form revived a deleted record.** The app read it, dropped its need, and saved it without `From` after the office had deleted it. There was no problem or conflict. It repeats every time, also with no sync in between. It is open as `form-outlasts-need`.
2. **After a restore, a read showed a call's append without its add,** for under a second, on the row of a record that others had moved. This is the untraced read of [0.6.0's last runs](last-runs-0.6.0.md), and [the known cost of an earlier fix](bugs/restore-shows-saved-add-twice-on-moved-record.md). It is open as `restore-hides-add-of-moved-record`.
3. **`recover` parked two calls that had survived,** behind a lost call to another record with the same id. Each had applied once. That is one of the `needless-problems`.
4. **A form overwrote a downloaded value with no conflict,** after the app had dismissed an earlier form's problem with that field. Another tester had found it too, and 4463ad76 is its fix. It showed in one run only, so the runs since prove little.
5. **An edit reached another record that had taken its id.** The app had read its own create, which then failed. A script shows it with `From` too, and for a record that moves in. It is open as `form-reaches-stranger`.
6. **Two records lacked the tablet's saved edits for about a second,** after it had moved each to the region in which those were saved. One move was of a stale copy. The other was not traced, and neither was reproduced. [Later runs](#tracing-the-wrong-reads) have more.

[The older recoveries](recorded-recoveries.md) had untraced calls that applied in part, an untrue refusal, doubled appends and stale rows. None of those showed in these 27 runs with a restore or a recovery.
The request that a restored store once showed twice was not looked for, since these loads have no PostgreSQL.

## Trying to break the nodes' and the office's changes

| Tried | Result |
|---|---|
| An export by a token that may not read a region through which a record passes | It had the record twice. [Fixed](bugs/export-holds-record-twice.md) |
| Crowds of up to 60 lists, feeds, groups, appends, adds, changes of place, moves, splits and deletes, on records of 3.2 MB with `previous` on. The node had 256 MiB, and a disk of 700 or 2,200 MiB | Held. It took 189 MiB at most, refused writes at its reserve, and started again after a kill with as many records |
| `status` each second, while a backup with `--keep 10s` is pruned | Green, 20 times of 20 |
| A base, or `continuous.json`, is deleted from the backup | A warning within 12 s, which ended when the file was put back |
| The backup's chains are all deleted | It starts afresh within three seconds, and verifies. `status` stays green, and only the log says that the earlier points are gone |
| A drained node, a trim and 30 syncs; a paused node; a deleted point | Green; a warning until it wakes; a warning |
| The backup's head or its notes on access are deleted | Green, and `verify --quick` passed |
| An attachment is deleted from the backup | **Green, though `verify` fails.** Open as `backup-green-without-attachments`. Listing millions of attachments each minute would cost too much, so the fix has to sample them |
| A base is cut to no bytes | Green, though `verify` fails. The manual promises a warning only for what has gone |

## Tracing the wrong reads

Another independent tester (a model) played 16 more runs, 14 of them with a restore or a recovery. Nine had tablets move records two or three times as often (`-moves`). Two more could not start, since a port was taken.
**Ten held, and none lost or doubled a call.** None had an untrue refusal, a doubled append, or a stale record with an absent user's edits.

| Code | Runs | What did not hold | Cause |
|---|--:|---|---|
| d97795aa | 11 | A call showed its append without its add after `recover` | [Fixed](bugs/edit-hidden-after-move.md#records-without-a-row-and-rows-from-before-a-restore), by reading: no story has that very read |
| | | A saved edit was missing under the tablet's own pending moves | Open |
| | | A parked call was listed twice after two restores | [Fixed](failed-continuous-run.md#how-it-was-found) |
| d21e4f36 | 5 | An edit was missing under the tablet's own pending moves, in two runs | Open |
| | | A row that the servers never had read as `synced`, and was still there twelve seconds later | The first fix had caused it: it kept a row for a saved move with no edit on it. The story is `saved-move-leaves-no-row-behind` |
| e121d99a | 3 | A saved edit was missing under the tablet's own pending move | Open |

The last three came later, and are not in the counts above. They had an upgrade, a restore, and pauses.
One run held only once the checker knew that a restored cluster finishes a review which its point had begun.

**Reducing a record by hand did not work:** about ten stories that copied its steps passed. Random stories of one record did, with many moves, and syncs that are cut at their first receipt or table.
Six of 300 failed at once, the shortest in four steps, where the usual stories seldom move one record three times. After the fixes, 3 of 500 failed.
Two of those are [fixed too](bugs/untraced-stories.md#two-more-reads-between-moves). Those that are left are the open bug `restless-record-misshown`. In the three recorded runs the tablet had two rows of one record, and pending moves of it. No story has exactly that.

## Other checks

| Played | Result |
|---|---|
| The 32 outside cases of 0.6.0's bugs, on d97795aa | 30 pass. One upgrades node by node from 0.5.0, and passes by way of 0.6.0. `init` now refuses the other's configuration, in which two crews share a row |
| 12 live tablets and 1,000 live connections, with socket workers, while the nodes go from 0.6.0 to d97795aa | Held with the library of 0.6.0. With the new one it ended at a needless conflict: an unnamed add was `removed`, since another region's record with its id had had the field |
| The checker with full and crowded nodes (`throng`), killed workers and rolling restarts | Three seeds held, with 146 replies sent on and 123 handed over |
| A revocation while the tablet's node is stopped, or its links lag by 1.4 to 4 s, with live replies that pause | Seven times, nothing later was read or written. The other tablets got everything |
| The connector under six tablets: random configurations, `init` killed half way, crashes, and 13 failovers of PostgreSQL 18, four of them asynchronous | Three loads with failovers and one without held, against a query of the tester's own |
| 600 live connections while nodes are stopped for up to 4 s | **On f81bce36 replies skipped an update, or stayed behind for good,** by the third stop. A pause had dropped it. With that fix, 16 stops held |
| The checker on e121d99a: two strained seeds, and one with sites | Held |
| About 100 planted values are erased under load, with a node down and others killed; then a backup from before is restored | Four runs found none in an answer, a node's folder or a tablet's store, and nothing else was lost |
| The same for rows from PostgreSQL | **A request that waited in `grouplog.waiting` brought its erased value back,** when the connector started after the erasure. With 6c507b0e the same script passes, though the project's test of it passes without that commit too. A running connector's window stays open as *waiting-request-undoes-erasure*. The connector's log also keeps a refusal's message, and any value in it |
| `tablets min-version`, and the guide for renaming a field | As the manual says. A form that is open across the renaming is refused, and keeps its value |
| The recorded load with a restore, on 14d54ffe and on 6c507b0e | Held: 245,536 and 119,453 checks |
