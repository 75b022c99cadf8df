# An aged cluster takes more disk than its limit allows

**Open.** **Found by** the project's own `sim age`.

**How it shows.** `grouplog sim age scenarios/storm-region.toml --scale 0.01 --records FOLDER` exits 1: disk for each record ends at 1.23 times the first week's, against a limit of 1.2.

**Cause.** [The earlier study](../aging.md#does-it-level-off) put it down to a baseline that is taken before the log is full, and to dead space in segments.

**Failed attempt.** Collecting sooner: at a tenth dead and not a quarter, and after a twentieth has been freed and not a tenth or 32 MiB. One run of each, on a loaded machine:

| Bytes a record | Days 5 to 7 | Mean of days 15 to 35 | Days 33 to 35 | Growth |
|---|---|--:|---|--:|
| As it is | 114, 131, 144 | 175 | 168, 156, 162 | 1.23 |
| Collecting sooner | 120, 122, 123 | 172 | 172, 171, 163 | 1.40 |

The later days are alike, so the thresholds are not what holds the space, and the change was dropped. In both runs days 16, 24 and 32 stand out, at over 200. That was not traced.

**Attempt at a short script.** With the built-in records, `--scale 0.01 --window 2s --no-faults` still took 37 s for each of its first two days, on eight cores that other work shared. The 35 days do not fit in three minutes, so it was stopped.

**Traced.** One more run ended at 1.34. One server's files were sampled every 2 s, and its rows counted at the end.

| MB, the least of the day | Day 6 | Day 34 |
|---|--:|--:|
| Segments | 49 | 57 |
| The database | 19 | 37 |

- **Keys that no real cluster would keep.** The simulator ages the log by trims, but five weeks pass in 40 minutes, so no idempotency key reaches its seven days. All 99,595 of the office's were still there, with their receipts: 22 MB of rows before compression, of which a fifth would be left.
- **Deleted ids.** Each of 105,312 had left two rows, 7.7 MB before compression. They stay for good, so that no import revives a record and no redirect leads to a stranger. Of what was found, only this grows without end.
- **The peaks.** The simulator's erasures run nearly all the time, and one doubles so small a database for a few seconds. At the peak of day 24, the segments also held 28 MB more for a while.

The check and its workload are unchanged.

**Tests.** The script of this name shows the deleted ids in under a minute, and is expected to fail. The command above passes at the scales that CI could afford, so CI does not play it.
