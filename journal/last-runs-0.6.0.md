# The last runs of 0.6.0

These are of 312764ea, which has the last fixes, side by side on 20 shared cores of one machine. No failed run was repeated.
The project's own checks all passed. The harness for the record is an independent tester's (a model). It excuses no known bug, and **9 of its 17 runs found violations**.

| Run | Result |
|---|---|
| `sim chaos`, seeds 940001 to 940020, two for each in turn: plain, `--sites`, `--tie-breaker`, `--survivors`, `--restores`, `--continuous`, `--scarce`, `--strained`, `--race`, `--upgrade-from` 0.5.0 | All 20 passed |
| `shift-change`, `return-after-21-days`, `storm-region`, `first-sync`, `slivers-and-regions` and `wide-patrols`, at scales 0.01 and 0.02 | All 12 passed |
| `worst-minute` and `connected-day` on ten servers, at 0.0025 and 0.01 | All four passed |
| `photos` at 0.002, and `demo` at 1 | Passed |
| In a fresh clone: `go install`, `dev --nodes 5` on other ports and the commands that it prints, and `examples/webapp/run` with Chromium | Passed |
| Record: moves, moves-restore, moves-recover, disks, clocks, postgres, restore-postgres, operator | Held: 798,392 checks |
| Record: history | **A put replaced a record that its app had not seen.** See 1 |
| Record: access | **New:** an append showed twice for about 5 s. It is now [`retry-behind-move-shows-twice`](bugs/retry-behind-move-shows-twice.md) |
| Record: full-tablets, screens | **New:** four records with waiting edits showed nowhere after a whole sync. See 2 |
| Record: old-stores | **New:** a request showed twice. See 3 |
| Record: moves-torn | Two own appends were missing for 0.4 s, behind the tablet's move and a rival's: `waiting-moves-misshown` |
| Record: moves-tie | After a restore, a record with a waiting move showed a call's append without its add for 0.7 s. It fits `waiting-moves-misshown`, but the cause was not traced |
| Record: restore, recover-postgres | 22 reads lacked a waiting edit after a restore. See 4 |

But for the first below, each violation is a tablet's read. The checker found no edit lost or doubled on the servers, and no tablet unequal at the end.

1. Under `Live`, 0.3 s after a need was added, `Get` found no record, and the app at once made a `Put` without `IfNew`. That replaced the office's record with no conflict, and removed a field.
   Probably the download came between the two calls, so that the put counted as having seen it. The checker allows that only for a record that has changed within 70 s, and this one was 71 s old. The record does not prove it, and the manual does not warn of it.
2. A shared tablet had narrowed its needs, and others moved a record with a waiting edit. The record vanished, and a `SyncFirst` or `SyncFor` that ended with `ErrEditsWait` did not bring it back. It returned after the needs were widened. One of the four moved during that sync. None of 52 scripted forms showed it, and the cause is unknown.
3. A store retried a refused request, was put back to its backup, and retried it again. The row showed both, until the app withdrew the second half a second later. It was not scripted.
4. Some fit `restore-hides-waiting-edit-of-moved-record`, and one `waiting-moves-misshown`. Two records lacked their edits for a moment while the office moved them twice. The rest were not traced, and so come under *untraced-recoveries*.

## The cases of 0.5.0's bugs

All 443 were played on b1ffbe3a, with `--hold-tablets=false` added to `restore` and `recover`, since they were written before tablets were held. 436 passed.

| Cases | Result |
|---|---|
| `old-rivals-hide-latest-backup`, `rehearsal-keeps-recover-from-backup`, `unheld-restore-loses-tablets-edit` | Refused or wrong with that flag, and pass without it |
| `cut-sync-hides-edits-of-twice-moved-record` | Ran out of its two minutes on the loaded machine, with no violation. It passed when the machine was quieter |
| `cutoff-in-upgrade-ends-no-token` | Cannot be set up, since nodes of 0.4.0 may no longer run beside these |
| `erased-data-lingers`, `new-reader-sees-removed-fields` | Fail for want of a command that erases one record, which would be a feature |

## Earlier, on 6c265cff

These passed: `grouplog demo`, the README's other commands above, [the two tablets](../docs/device.md), chaos seeds 940101 (`--upgrade-from`) and 940102 (`--race`), `slivers-and-regions` and `wide-patrols` at 0.01, and `photos` at 0.002.
The example app dropped a report that was added as soon as its form showed, five times of five. b1ffbe3a fixed that, and four tries of four then passed.

## Not played

Larger scales, separate machines and `sim age`. The record has no power cuts, buckets, schema changes, upgrades or libraries but Go's. At these scales the scenarios check promises, and not waits. Of the stories only CI's 2,000 seeds were played on the last code.
