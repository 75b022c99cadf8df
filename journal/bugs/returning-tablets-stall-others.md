# Returning tablets held up the others

**Found by** the project's run of `return-after-21-days` at scale 0.1, with 350 MiB a node, on six saturated cores. Ordinary tablets waited 10 to 13 s.

**Cause.** CPU, and not memory. The returning tablets are 15% of the reconnects and two thirds of the work. Their snapshots were bounded only by memory, so they took that share of a node that was shedding ordinary tablets.

**Fix.** While a node sheds, and over a sixteenth of its requests are bulk transfers, it starts one of those a second for each core, and tells the rest when to return. Fewer are left alone: `worst-minute`'s few long queues already wait longest.

**Method.** That scenario without drops, at `--scale 0.02 --window 5s --server-memory 350MiB --no-faults`, with five servers on one core of a busy machine. Each figure is one run's p99 wait on the servers, in seconds. In those with a star, the simulator was 4 to 7 s late.

| | Ordinary, good link | Returning, weak link |
|---|--:|--:|
| No returning tablets, which is the floor | 4.4 | |
| As it was | 11.8, 13.0\*, 13.9\* | 12.0, 16.5\*, 15.4\* |
| The same, but they have short queues | 11.8 | 8.7 |
| Two large commits for each core, in place of eight | 9.2\* | 14.8\* |
| That only for a crowd of them, on a full node | 11.3, 12.4\* | 15.6, 15.1\* |
| **Bulk transfers give way,** and [no upload goes twice](../urgent-first.md#uploads-that-went-twice) | 5.9, 8.9 | 8.9, 11.1 |

The last row's two changes were not timed apart, and the first setting was not played again. Transfers that start before the queue forms still run beside the ordinary reconnects.

**Wrong guess.** That the long queues were the cause. With short ones the wait was the same, so limiting commits was dropped.

## Played again

By the same method, one run each but for the last row. Other work shared the machine, at a load of 37 to 155. Scale 0.1 itself did not fit the cores and disk at hand. No run broke a promise, or passed 337 MB.

| Window | Servers' CPU, in windows | p99 wait: ordinary, good link | Returning, weak link |
|---|--:|--:|--:|
| 72 s, which is the first setting's rate for each core | 0.6 | 0.8 | 1.1 |
| 24 s | 1.4 | 5.2 | 9.7 |
| 5 s | 8 to 9 | 13.5, 18.2 | 21.8, 24.4 |

So nobody is stalled while the servers have the CPU for all. **Beyond that the others still wait,** for over half as long as those who return, and the last row is no better than before the fix. The floor was not played beside these, so it is not known how much of that is the machine's.
It is back among the known issues.

## A short case, and two more attempts

Here 30 ordinary tablets and 150 that return meet one server on one core, within two seconds. The script of this name has 400 return, since a core that is not shared can serve 150. Alone, the ordinary ones wait 0.03 s. Two runs of each, on a machine at a load near 160:

| p99 wait on the server, in seconds | Ordinary | Returning |
|---|--:|--:|
| As it is | 1.4, 1.5 | 5.2, 3.4 |
| Bulk transfers give way once the CPU is busy, before anyone is shed | 2.1, 1.5 | 14.6, 9.2 |
| That, and one large commit for each core in place of eight | 1.8, 0.6 | 14.5, 9.7 |

Neither reliably helped the ordinary tablets, and both made the others wait nearly three times as long, so both were dropped. Probably those that are let in before the node knows that it is busy are enough to fill the core. Ending that would take priorities among requests that are already running, which Go's scheduler does not have.

## The end of it

A node now has such [priorities](../priority.md), and the first fix is gone. `TestOrdinaryReconnectsOvertakeNewTabletsWhichStillFinish` and `TestAnInteractiveJobOvertakesTheBacklogsOfItsRegion` take the script's place.
