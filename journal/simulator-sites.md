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

## Planted delays

Three servers had one second of sleep planted, under 300 live tablets and 250 reconnects on good links. These are p99 waits in seconds.

| Sleep | Reconnect | Receipt | Change | Notice | Call |
|---|--:|--:|--:|--:|--:|
| None | 0.04 | 0.16 | 0.68 | 0.32 | 0.55 |
| Before each live round | 0.11 | 0.22 | **1.58** | **1.19** | 0.59 |
| Before each receipt | **1.05** | **1.16** | 1.56 | 0.70 | **2.45** |

A late receipt delays changes too, since a tablet that uploads has no live reply meanwhile. A call presumably waits two seconds when it is saved while the one before is under way. The tests freeze the only server instead, and set only lower bounds.

**A live tablet's call opens a new connection.** That is two round trips, which no allowance covers: 0.34 s on a good link and 0.6 s on a weak one. Meanwhile it gets no changes.

## The simulator's own cost

A shaped connection had five goroutines, a pipe and two queues of 14 kB. It now has one goroutine, and the tablet's reads wait on one timer. These are single runs on a busy machine.

| | CPU | Resident memory |
|---|--:|--:|
| A reconnect with small answers, at 250 a second | 3.7 ms | |
| A reconnect of `shift-change`, with 1% of SQLite copies | 6.3 to 10.4 ms; 8.2 to 8.7 before (three runs each, on a quiet machine) | |
| A live tablet that gets nothing, from 2,000 against 10,000 | 19 µs a second | 100 kB |
| A live tablet over all of `connected-day` | 14 ms when the window is 15 s. 88 ms when it is 600 s, and the parts are mostly idle | About 550 kB, with its list of commits and the collector's slack |
| A part without tablets | 3 s to start | 700 MB |
| The network process, at 1.4 MB a second | 0.4 cores | 200 MB |

So `worst-minute`'s peak of 2,400 reconnects a second needs about 20 cores. `connected-day` needs 4 to 22 on average, and about 80 GB. Sixteen 4-core parts leave room for 60,000 handshakes at once. How much one network machine can carry has not been measured.

## Against PostgreSQL

`bench/compare --scale 0.03` with slow start, on a quiet machine, alternating with release 0.4.0. Only the first run of each build prepared afresh. The host was contended in this build's first and third runs.

| Run | CPU-ms a reconnect: 0.4.0, this build, PostgreSQL | p99 wait on servers, s | CPU-ms a write of the day: this build, PostgreSQL |
|---|---|---|---|
| 1 | 6.03, 6.66, 15.09 | 0.30, 0.43, 0.29 | 3.63, 3.27 |
| 2 | 5.45, 5.49, 9.98 | 0.30, 0.30, 0.07 | 2.79, 2.91 |
| 3 | 5.22, 4.27, 12.92 | 0.30, 0.29, 0.19 | 2.84, 4.10 |

The fixes since 0.4.0 cost nothing that these runs can show. The manual's old "33 against 56 over the day" came from a history that is written flat out, and 0.4.0's simulator still prints 32 where the real rate gives 175.
Earlier runs on a busy machine, against PostgreSQL 15, had a write at 3.0 to 3.9 against 2.6 to 2.8. Neither series shows a lead for grouplog that outlasts the noise.

## First baseline

One machine, with ten servers and the simulator on four cores, while others used the rest. The window has its full length, so the rates are a fiftieth of the target's: these runs show latency and failover, and no queue. They are single runs, with public records, and no promise broke.

    grouplog sim run scenarios/worst-minute.toml  --scale 0.02 --servers 10 --window 300s --server-memory 1GiB --records FOLDER
    (connected-day: --scale 0.02 --window 600s, as two parts, ten servers and one network process)

| | `worst-minute` | `connected-day` |
|---|--:|--:|
| Reconnects, and live tablets | 4,800 | 1,200 and 3,000 |
| Worst minute, s | 4.1 | 9.0 |
| Worst calm minute, s | 2.5 | 1.5 |
| p99 wait for a receipt, s | 0.59 | 0.60 |
| Changes: p50 and p99, s | | 0.70 and 5.9 |
| Notices' p99, s | | 0.99 |
| Elections | 35 | 32 as the site went dark, and 84 at its return |
| Bytes between sites | 141 MB | 856 MB |
| Memory for a connection, caches included | | 310 kB |
| A write at the day's rate, CPU-ms | 3.7 | 3.7 |

- `worst-minute`'s figure is that of `long_queue`, whose 120 tablets all count as one minute. The other cohorts had 0.7 to 0.8 s.
- `connected-day`'s minutes had 1.3, 1.3, 1.5, 7.8, 2.0, 2.0, 9.0, 6.9, 1.5 and 1.5 s for changes. Builds and tests at a low priority shared its cores for most of the run, and its p99 lateness was 345 ms, so these err high.
- The site's *return* brought 5,600 new connections from 3,000 tablets, against 2,200 when it went dark, and more elections than its loss. A run at the full rate in 15 s showed the same: 80 elections against 33, and nine in ten live replies lost.
- Its servers used 1.9 cores throughout, which is 640 CPU-µs a second for each live tablet. That includes their idling, but even half of it would take more than their forty cores at scale 1.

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
| The scrub sleeps only while it is ahead of its rate | Starting from a saved preparation at scale 0.03, which is mostly two starts: 19.6 s to 10.1 and 11.6. The old scrub took a millisecond for every page, so the gain grows with the data |
| A meeting is one commit, in one of 64 tables, and each region's writes go in order in place of waves | 94 s of stops to 75, with two parts at scale 0.005. On one machine at 0.02, which has no meetings: 69 to 71 |
| A request waits 20 ms for the rest of its minute's writes | Not timed by itself. Scale 0.03 on five servers, with all of these: 153 s to 141, in one run on a contended host |
| Syncs outside the window share connections, and twice as many run at once | Showing the needs: 15 s to 6 |
| Many machines can save a preparation, and start from it | 169 s to 15, until time 0 is announced |

**Scale 1 has not been run.** The estimate is 8 to 9 minutes on ten 4-core servers as fast as these, and more on slower ones or if large stores compact more.

Not built: having each part sync the regions that it writes, and pass the cursors on. That needs no meetings and would save about a minute, but a SQLite copy cannot be passed on.

**What is left is the servers'.** Loading and trimming are three quarters of their CPU, about 95 µs a record. Every copy builds each snapshot, and builds it again after a split. A stop's writes wait for the delete floor and two lingers, about 0.3 s.
