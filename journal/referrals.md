# Moving live tablets

## The problem

A node had one way to move a live tablet: to end its reply. The tablet then tried the next address in its list, whatever that node's room or site. A review found four herds that came of it, and a fifth in the heartbeats.

## The design

A node that has tablets *surveys* the others every 5 s, and every second while it is crowded or stopping, or a node is absent. Each answers with its fill, whom it does not hear from, and its syncs by home shard. The rest follows from that.

- **A referral** names up to three nodes. The tablet connects while it still reads, and leaves between two rounds. If it reaches none, it stays or obeys the refusal that follows, so no tablet can loop.
- **Standbys** come in each live `Hello`, and are not stored.
- **A table whose shard has no majority,** as all answering nodes see it, is refused at once with `follows`. The reply stays, and the node tries that table again once the shard has a leader.
- **A heartbeat** is rounded up to a grid of 25 ms, where it was rounded down to one of 250. An update to 64 readers or more does not put it off.

| Option | Why not |
|---|---|
| End the reply with `unavailable` when others have room (the review's patch) | A tablet that keeps to one address would sync ten times a second, since each first round counts as progress |
| Store each address's site on the tablet | It changes the store, and knows nothing of which nodes are up |
| Retry an unavailable table by amendment | Each try holds up the reply's other tables for the node's 2.5 s, needs a timer on the tablet, and cannot pass a proxy |
| Heartbeats at a fixed phase, whatever else is sent | By arithmetic, 28% more packets for a tablet that gets a change every 6 s. If the tablet knew the phase, it would notice a silence about 0.8 s sooner at p99. That is worth trying |

Only the design above was built.

## Measurements

In virtual time, with the library's engines (`spread_test.go` and `pace_test.go`). Each test fails on the build before.

| | Before | After |
|---|--:|--:|
| Of 1,300 tablets that dial a node with room for 1,024: live a second later | 1,024 | Over 99% |
| Of 240: on a fourth node, two minutes after it has settled | 0 | Over 30 |
| Of about 80 on a silent site: dials that go there | 17 | 0 |
| Of 200: back on that site five minutes after its return | 0 | Over 40 |
| Failures that 30 tablets meet in a rolling restart | 50 | 0 |
| Between two heartbeats, s | 7.75 | 8.0 to 8.1 |

With real processes, the servers on two cores and the tablets on two more, on a machine that was heavily overloaded. Each figure is one run.

| Ten nodes, 3,000 tablets; three nodes die, and 17% of the regions lose their majority | Before | After |
|---|--:|--:|
| Dials a second, in each 15 s | 410, 220, 111, 119 | 160, 0, 0, 0 |
| The other regions' changes, p99, s | 3.2, 2.1, 0.8, 0.6 | 0.48, 0.12, 0.16, 0.15 |

| One of three nodes stops, with 1,800 of 6,000 tablets; round trip 170 ms | Before | 2,500 a second | 50 a second for each other core |
|---|--:|--:|--:|
| Dials | 3,503, 3,369 | 8,686 | 1,815, 2,035 |
| Changes, p99, s | 2.4, 3.1 | 4.8 | 0.46, 1.7 |
| Tablets whose reply ended first | All | 120 | 0, 11 |
| The stop takes, s | 0.6, 0.4 | 6 | 10, 11 |

**Wrong guess: a fixed pace would do.** It was chosen for ten nodes of four cores, and passed in virtual time, where work is free. On a small cluster it was worse than no hand-over.

**Wrong guess: a move of one round trip is not seen.** The status showed it, and the simulator failed a tablet that it stopped at that instant. The phase now stays live.

`connected-day` at scale 0.015, with a tenth of the records and a window of 150 s, had 9.6 s in the worst minute, and 174 and 134 new connections in the two tenths from the site's return, against 134 to 309 in calm ones.
That window ends before any tablet is referred back. An idle tablet heard a heartbeat every 8.0 s, and carried 22 kB an hour. The build before was not played beside it.

## The floor was not reached

| For each live tablet | Aim | Before | After |
|---|--:|--:|--:|
| Live heap and stack, kB | | 15.0 + 4.2 | 15.4 + 4.5 |
| Resident, kB, with the nodes' fixed growth | 20 | 50 | 61 |
| Idle, CPU-µs a second | 3 | 10 | 12 |

That is one run each, of 6,000 tablets on three nodes, so the differences may be noise. Socket workers came between the two as well. Nothing was changed for these aims.

- **Memory.** `crypto/tls` keeps 6.5 kB, of which 3.4 are buffers of the handshake that it has no call to free. The token's claims and the reply's own state are about 3 kB more that could go. The heap's spans take 44 kB each, since what lasts is allocated amid a request's garbage. So trimming fields cannot reach 20 kB.
- **Idle.** A heartbeat's write took 22 µs on that machine, which is 2.8 of the 3. The rest is wake-ups, a goroutine for each timer, and the feeds' polls. A wheel that the senders turn themselves would save the goroutines.

## What is left

- The checker's tap does not pass on the header that asks for referrals, so no run of the checker has one.
- A tablet with edits for a shard that is down still connects anew for each try.
- No test shows that an overloaded node keeps its live tablets. At full size it lost them, since its heartbeats came late.
