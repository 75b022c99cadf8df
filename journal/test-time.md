# Where the tests' time goes

## The problem

`go test ./...` took 205 s and 657 CPU-seconds on four cores, against an aim of three minutes. CI took 20 minutes on 32 cores, and tests were still being added.

Each part of CI was timed by itself, on 17 cores that other work kept busy. So the times are too high for a quiet machine, and only show the proportions.

| Part | Seconds | CPU-seconds | What bounds it |
|---|--:|--:|---|
| All tests under the race detector, three packages at a time | 642 | 3,270 | Packages whose tests run in turn, on one core: `planner` 176 s, `replica` 140 s, `decide` 138 s |
| `chaos`, five runs at a time | 403 | 2,690 | The runs' real time |
| `scenarios`, three at a time | 225 | 860 | Likewise |
| `replication` | 239 | 220 | The explorer, on one core |
| `lab` | 135 | 430 | |
| `sdk` | 107 | 250 | |
| `histories` | 88 | 230 | |
| `model` | 55 | 160 | |

Together with the short tests that is about 9,000 CPU-seconds, and 20 minutes of 32 cores are 38,000. So CI was waiting, and not computing: its four phases each ended with one slow part.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Run the parts that read no real clock throughout, at the lowest priority | The first phase shrinks to compiling, and the three slowest sequential packages leave the third | **Taken.** They get only idle cores, so the servers' tests keep their timing |
| Share the explorer's 2,000 seeds among four processes | 239 s to 58 s | **Taken** |
| Keep zstd's encoders pooled under the detector, and leave SQLite's translated code out of it | [Two to four times](cluster-in-one-process.md#two-findings-on-the-way) on the tests that they affect | **Taken.** Two planner tests that were skipped under the detector now run under it |
| Link test servers without debugging data | 6.9 s to 3.9 s for each of about twenty builds | **Taken** |
| More chaos runs at once | Not measured | No. It changes the load that those fault tests run under |
| Move the runs with planted bugs into virtual time | Little: [a run there costs as much CPU](cluster-in-one-process.md#what-it-gains) | No |

For `go test ./...`, the 27 tests that cost most now need the tag `long`, and CI still runs them. It then took 121 s and 382 CPU-seconds on four cores, with a warm build cache. About 100 of those are for linking.
