# Release 0.3.0 on separate machines

## Method

The figures are of release 0.3.0. Servers and tablets ran on separate virtual machines with AMD EPYC processors, 4 GiB of memory a core and 24 GB of free disk. There were five servers, each with four cores and default settings unless a row says otherwise.
The machines' round trip was about 2.5 ms, and an fsync took about a millisecond. Their traffic went through tunnels that use their cores; that CPU is not counted, and a saturated server got little over half of its cores.
Their speeds differ by up to a factor of two, and some lost much of their time to other guests of their hosts.

A run at scale 1 has 60 million JSON records drawn from [three public files](../bench/README.md#bytes-on-the-wire-for-real-records), and a seed of its own. [The simulator](../docs/simulator.md#on-many-machines) has the commands, and checked the promises.
The servers ran commit `5e64f70`, and started each window with cold caches. No run had a violation, a failed tablet or a digest repair.
A figure with a range is the median of three runs, with the least and the most. The others are single runs.

## The scenarios, with their faults

Times are p99, in seconds. *Over the link* is the worst cohort's wait beyond [what its link allows](../scenarios/REPORT.md). *Worst 5 s* is the wait on servers of the tablets that came in the worst five seconds.
Memory is the largest server's peak, and disk its folder at the end.

| Run | Slowest cohort | Over the link | On servers | Worst 5 s | CPU-ms a reconnect | kB down | Memory, GB | Disk, GB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `shift-change`, four kills | 8.9 (8.9-9.0) | 0.38 (0.37-0.39) | 0.18 (0.17-0.26) | 0.91 (0.66-1.25) | 10.5 (10.1-10.9) | 41 | 3.0 | 5.2 |
| On servers of two cores, with `--memory 2GiB` | 8.9 | 0.94 | 0.81 | 3.7 | 10.7 | 41 | 1.9 | 5.2 |
| In one minute: the last tablet ended at 142 s | 89 | 84 | 82 | 87 | 8.9 | 42 | 3.4 | 5.1 |
| The same again: 123 s | 72 | 68 | 65 | 70 | 7.6 | 42 | 3.3 | 5.3 |
| **In place of the kills, at the peak:** | | | | | | | | |
| One server frozen for 30 s | 8.9 | 0.76 | 0.55 | 1.04 | 10.2 | 41 | 2.7 | 4.9 |
| One cut off from its peers for 30 s | 8.8 | 0.42 | 0.17 | 0.96 | 10.2 | 41 | 2.7 | 5.2 |
| Two without power for 30 s, then a third rebuilt from an empty disk | 8.9 | 0.40 | 0.29 | 1.21 | 11.3 | 41 | 3.2 | 4.9 |
| Three faults in turn, of about 30 s each: | 8.9 | 0.46 | 0.19 | | 10.6 | 41 | 2.8 | 5.1 |
| ... one server's links at 2 kB/s | | | | 1.02 | | | | |
| ... one link cut | | | | 0.27 | | | | |
| ... one disk at 20 operations a second | | | | 31 | | | | |
| Scale 10 on 25 servers, one of five zones killed for 90 s | 9.0 | 0.45 | 0.49 | 1.15 | 10.8 | 41 | 3.4 | 10.2 |
| **Other scenarios:** | | | | | | | | |
| `storm-region` | 14.3 | 0.14 | 0.20 | 0.73 | 14.6 | 63 | 3.1 | 5.4 |
| `first-sync`, 36,000 tablets | 35 | 0.13 | 0.22 | 0.50 | 23.5 | 510 | 2.0 | 4.7 |
| `return-after-21-days` | 43 | 0.93 | 0.93 | 3.3 | 21.6 | 242 | 3.4 | 8.8 |

- **The slowest cohort's time is its link's.** That link runs at 400 kbit/s and drops about once a minute.
- **The longest waits on servers come as a server dies or returns.**
- **In one minute, the limit is CPU.** Tablets queue for admission, and none gave up. In the first run two servers lost a fifth of their time to their hosts, and in the second one lost two fifths.
- **A slow disk held up the tablets that were already on its server.** That server gave up its shards in 3 s, and tablets that came from 5 s on waited 0.26 s. But 151 waited until the disk recovered, or for part of that.
  A node now sends such tablets on, which has not been measured on separate machines.
- **A storm region slows its shard a little.** The wait on servers was 0.44 s inside the hot area, 0.23 s for other tablets whose home shares its shard, and 0.16 s elsewhere.
- **Ordinary tablets waited 0.16 s on servers beside first syncs,** and up to 0.97 s beside returning tablets. In that run two servers in turn lost over half of their time to their hosts, during the first 140 s. After the peak the wait was about 0.2 s.
- Scale 10 and `return-after-21-days` were prepared, and their tablets played, by a build of a few commits earlier.
