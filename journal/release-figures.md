# Release 0.5.0 against 0.4.0 and PostgreSQL

0.5.0 is `4f616b3a` where it ran alone, and `c58e62dc` elsewhere. 0.4.0 is `53ae457`, under the newer one's simulator (`--server-binary`), and PostgreSQL 18.6. The machine had 32 virtual AMD EPYC cores and one disk.
The command was `bench/compare --scale 0.03 --records FOLDER`. Every run is here. No tablet failed or got a wrong answer.

## Each system alone

The servers had eight cores, and the systems took turns. The last column is how long the machine's cores waited for the host's, preparation included.

| System | CPU-ms a reconnect | A day's write | Over the day | p99 on servers, s | For a receipt | Fastest cohort | Slowest | kB | Host's wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 4.33 | 3.82 | 235 | 0.077 | 0.067 | 0.94 | 8.73 | 41 | 0.2 |
| | 4.48 | 3.56 | 219 | 0.077 | 0.067 | 0.95 | 8.72 | 41 | 0.1 |
| | 4.84 | 3.94 | 242 | 0.076 | 0.066 | 0.94 | 8.72 | 41 | 0.4 |
| PostgreSQL | 13.3 | 2.96 | 192 | 0.193 | 0.187 | 1.07 | 9.19 | 60 | 3.3 |
| | 10.7 | 3.05 | 195 | 0.077 | 0.071 | 1.03 | 9.19 | 60 | 6.8 |
| | 11.2 | 3.09 | 198 | 0.259 | 0.252 | 1.14 | 9.29 | 60 | 36 |

The run that made the preparation was saturated, on 24 cores: 3.71 CPU-ms a reconnect, and 1,200 a second, with seven of the tablets' eight cores busy.

## Three clusters side by side

grouplog's servers had eight cores and its tablets four. PostgreSQL had eight and two, and a saturated grouplog four and six. The first round of PostgreSQL ran beside 0.5.0, the next, compressing values, beside 0.4.0, and so on.
**That layout was a mistake for the waits:** the saturated storm started with grouplog's ordinary one, on the same disk, while PostgreSQL was loading.
The runs named *fresh* made the preparations that the others started from. They ran beside each other only, on eight and eight cores.

| System | Run | CPU-ms a reconnect | A day's write | Over the day | p99 on servers, s | For a receipt | Fastest cohort | Slowest | kB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 | Fresh | 4.42 | 3.41 | 210 | 0.083 | 0.073 | 0.94 | 8.76 | 41 |
| | 1 | 6.41 | 3.51 | 218 | 0.597 | 0.465 | 1.38 | 8.98 | 41 |
| | 2 | 5.36 | 3.36 | 208 | 0.309 | 0.381 | 1.17 | 8.77 | 41 |
| | 3 | 5.81 | 4.08 | 251 | 0.292 | 0.291 | 1.14 | 8.74 | 41 |
| 0.4.0 | Fresh | 5.28 | 2.71 | 169 | 0.301 | 0.425 | 1.16 | 9.02 | 41 |
| | 1 | 5.10 | 2.82 | 175 | 0.321 | 0.420 | 1.16 | 8.94 | 41 |
| | 2 | 4.75 | 2.85 | 177 | 0.307 | 0.410 | 1.16 | 8.95 | 41 |
| | 3 | 5.43 | 3.09 | 192 | 0.472 | 0.426 | 1.29 | 9.00 | 41 |
| PostgreSQL | 1 | 10.1 | 2.80 | 179 | 0.242 | 0.202 | 1.10 | 9.21 | 60 |
| | 2 | 11.3 | 2.74 | 176 | 0.344 | 0.295 | 1.24 | 9.19 | 60 |
| | 3 | 11.5 | 3.33 | 212 | 0.217 | 0.154 | 1.12 | 9.19 | 60 |
| Compressing values | 1 | 8.33 | 2.68 | 170 | 0.153 | 0.141 | 1.18 | 10.5 | 95 |
| | 2 | 7.59 | 2.88 | 181 | 0.125 | 0.084 | 1.15 | 10.5 | 95 |
| | 3 | 8.00 | 2.81 | 178 | 0.134 | 0.102 | 1.15 | 10.5 | 95 |

| `--saturate --window 5s` | 0.5.0 | 0.4.0 |
|---|---|---|
| CPU-ms a reconnect | 4.59, 3.83, 3.92 | 3.88, 3.72, 4.15 |
| Reconnects a second | 648, 449, 737 | 824, 872, 780 |
| p99 wait on servers, s | 1.60, 0.92, 1.15 | 1.15, 1.02, 1.10 |
| CPU-ms a day's write | 3.83, 4.06, 4.26 | 2.76, 3.24, 3.26 |
| The tablets' busy cores, of six | 5.1, 3.0, 4.9 | 5.2, 5.4, 5.2 |

The servers kept only 1.7 to 3.2 of their four cores busy, so those rates are not their limit. Why 0.5.0's are lower was not traced.

## The tablet

An encrypted store of 50,675 public records synced with one node on loopback, each step in a new process. The numbered rounds ran beside the three clusters. A reconnect is 30 edits up and 1,000 down.

| Round | First sync, CPU-ms | Reconnect, CPU-ms |
|---|---|---|
| 0.4.0 | 1,790, 1,661, 1,651, 1,643, 1,584 | 223, 196, 223, 187, 191 |
| 0.5.0 | 960, 869, 951, 799, 809 | 81, 123, 106, 84, 81 |
| 0.5.0, round 1 | 892, 847, 827, 810, 804 | 104, 84, 77, 84, 81 |
| 2 | 1,011, 1,035, 1,000, 953, 915 | 125, 86, 122, 99, 92 |
| 3 | 1,155, 1,060, 970, 954, 1,034 | 139, 94, 129, 112, 113 |

Beside the first two rows, on other cores, `BenchmarkPrefetch/nothing_new` took 7.6, 5.6 and 5.4 ms of wall time on 0.5.0.
In the numbered rounds it failed on both builds, probably because it was run outside its package, and a flag that 0.4.0 lacks kept that node from starting.
The targets were set on a machine where 0.4.0 took 1,112 and 179 ms, with the same rows imported by another script.

## The targets

| Measure | Target | Median | Verdict |
|---|---|---|---|
| p99 wait on servers | PostgreSQL's | 0.077 s, against 0.19 | Met alone, where PostgreSQL's best run ties. Missed side by side |
| Reconnects for each CPU second, over PostgreSQL's | 3 | 2.5, and 1.8 over its cheaper setting | Missed |
| CPU a saturated reconnect, over 0.4.0's | 0.67 | 1.01 | Missed |
| CPU a day's write, over PostgreSQL's | 1 | 1.25 | Missed. Side by side it was 23% dearer than 0.4.0's |
| CPU a record in a bulk load, over 0.4.0's | 0.5 | [0.79](data-path.md#bulk-load), measured earlier | Missed |
| A tablet's reconnect | 70 ms | 84 | Missed |
| Its first sync | 750 ms | 869 | Missed |
| Its sync with nothing new | 20 ms | 5.6 | Met |

Not run: scale 0.1, and PostgreSQL saturated. [The worst minute](worst-minute.md) and [long queues](long-queues.md) have their own entries.
