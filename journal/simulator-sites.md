# The simulator: sites, live tablets and the worst minute

**Problem.** The target moved to three sites, 150,000 connected tablets and the p99 wait in the worst minute. The simulator had no distances, and no tablet that stayed. [The format](../scenarios/FORMAT.md#measuring) defines what was built.

## Timing a change

A change is written on one machine and read on another, and the machines exchange nothing.

- Put the time of sending into the record. That alters the records, and a light tablet does not decode them. Not built.
- Have each part compute its tablets' waits. It does not know the position of a write that another part made. Not built.
- Have each live tablet note every group that it commits, with position and time, and join that to the receipts in the merge. Chosen. The same list is the audit's evidence: each commit's version is checked, and one sum covers all the digests of a table.

A write that changes nothing brings no commit, and would count as never arriving. Deleting a deleted record is one, and so is every edit of a failed call. So the merge replays each region to learn which writes changed their records.

A last `Sync` would end a run quickly, but would deliver what `Live` had lost. So the tablets stay until all are up to date and nothing has come for 12 s, and a change that is still missing is a violation.

## Where the definition was silent

| Question | Choice | Why |
|---|---|---|
| When is a reconnecting tablet's edit "saved"? | At its link-up, with two more round trips taken off for opening the connection | It was saved hours ago. These edits are four fifths of `connected-day`'s changes, and without that allowance no server could get them under 0.6 s |
| The last minute has too few samples | It joins the one before | It has no next |
| A calm minute is joined with a faulty one | The calm figure joins only calm minutes | The first version dropped such runs, and reported 0 for a run that had a calm minute |
| Do a dark site's servers reach each other? | No | "All traffic" |
| Where is the back office? | Near to every site, and dark with each | Its link is "unlimited" |
| Do tablets use up `sites.mbit`? | No | They only add the round trip |
| How long does a `restart` last? | The event's `lasts` | Like every fault |
| The receipt wait of a request with several uploads | From the request's last byte, and each tablet counts with its longest | The link sees only TLS. It is exact for the last upload, and needs no metric, so the peers have it too |

A wait counts in the minute in which it began. With minutes of 6 s, the changes in flight when the site went dark made the calm minute before it the worst of all: 8.8 s. With minutes of 60 s it had 1.5 s. **Read the calm figure only from a window of full length.**

## The links between servers

| Option | Against it |
|---|---|
| The kernel's `netem` | Not on every kernel, and it needs root |
| A proxy on each server's machine | It takes the server's cores, and four machines cannot share one site's rate |
| Proxies on machines of their own | Two more hops. Chosen: it is the same code on one machine and on many |

The preparation bypasses them. The proxies end TCP, so a server never sees a lost packet or slow start between sites, and a dead peer's port gives a reset after the handshake in place of a refusal.

**Silent drops were too kind and too harsh.** The simulator's kernel went on acknowledging the server's heartbeats, so no server could ever have noticed one. A socket filter now discards them. The servers set no TCP timeout, so they should keep such a live reply until the kernel gives up, which by default is after about 15 minutes. `connected-day` leaves 120,000 of them.

## First baseline

One machine, with ten servers and the simulator on four cores, while others used the rest. The window has its full length, so the rates are a fiftieth of the target's: these runs show latency and failover, and no queue. They are single runs, with public records, and no promise broke.

    grouplog sim run scenarios/worst-minute.toml  --scale 0.02 --servers 10 --window 300s --server-memory 1GiB --records FOLDER
    (connected-day: --scale 0.02 --window 600s, as two parts, ten servers and one network process)

| | `worst-minute` | `connected-day` |
|---|--:|--:|
| Reconnects, and live tablets | 4,800 | 1,200 and 3,000 |
| Worst minute, s | 4.1 | 7.8 or 9.0 (see below) |
| Worst calm minute, s | 2.5 | 1.5 |
| p99 wait for a receipt, s | 0.59 | 0.60 |
| Changes: p50 and p99, s | | 0.70 and 5.9 |
| Notices' p99, s | | 0.99 |
| Elections | 35 | 32 as the site went dark, and 84 at its return |
| Bytes between sites | 141 MB | 856 MB |
| Memory for a connection, caches included | | 310 kB |
| A write at the day's rate, CPU-ms | 3.7 | 3.7 |

- `worst-minute`'s figure is that of `long_queue`, whose 120 tablets all count as one minute. The other cohorts had 0.7 to 0.8 s.
- `connected-day`'s minutes had 1.3, 1.3, 1.5, **7.8**, 2.0, 2.0, 9.0, 6.9, 1.5 and 1.5 s for changes. Tests at a low priority shared its cores from about the seventh minute, and its p99 lateness was 345 ms, so distrust the 9.0 and the 6.9.
- The site's *return* brought 5,600 new connections from 3,000 tablets, against 2,200 when it went dark, and more elections than its loss. A run at the full rate in 15 s showed the same: 80 elections against 33, and nine in ten live replies lost.
- Its servers used 1.9 cores throughout, which is 640 CPU-µs a second for each live tablet. At that cost scale 1 would need over 90 cores.

## Preparation

`worst-minute` at scale 0.02, on those four cores, before the changes below:

| Step | Seconds | Servers' CPU-s | Simulator's CPU-s |
|---|--:|--:|--:|
| Loading 2 million records | 39 | 118 | 34 |
| Showing the needs, while the last round was being compacted | 15 | 38 | 8 |
| Advice and trim | 10 | 36 | 0 |
| Settling, and filling the full copies | 8 | 7 | 12 |
| The history: 100,000 writes and 122 stops | 69 | 52 | 17 |

Fifty times that is 12,500 CPU-s, or 5.2 minutes of forty cores. The stops do not shrink with more cores: each is a chain of commits, and each commit waits for the servers' timers.

| Change | Gain |
|---|---|
| The scrub sleeps only while it is ahead of its rate | Not timed by itself. Each restart waits for the scrub, which took a millisecond for every page |
| A meeting is one commit, in one of 64 tables, and each region's writes go in order in place of waves | 94 s of stops to 75, with two parts at scale 0.005. On one machine at 0.02, which has no meetings: 69 to 71 |
| Syncs outside the window share connections | Showing the needs: 15 s to 6 |
| Many machines can save a preparation, and start from it | 169 s to 15, until time 0 is announced |

**Scale 1 has not been run.** The estimate is 8 to 9 minutes on ten 4-core servers as fast as these, and more on slower ones or if large stores compact more.

Not built: having each part sync the regions that it writes, and pass the cursors on. That needs no meetings and would save about a minute, but a SQLite copy cannot be passed on.

**What is left is the servers'.** Loading and trimming are three quarters of their CPU, about 95 µs a record. Every copy builds each snapshot, and builds it again after a split. A stop's writes wait for the delete floor and two lingers, about 0.3 s.
