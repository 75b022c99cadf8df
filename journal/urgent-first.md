# Urgent work before bulk

## The problem

A reply sends each table once, in order, and a request's uploads go before it. So on 400 kbit/s a new order and a saved edit each waited 25 s behind 1.4 MB of assets.

## Options

| Option | For | Against |
|---|---|---|
| The node interleaves urgent frames | One connection | Its socket takes megabytes at once, and so does a proxy. Parts would need framing in pieces, and the node a window of its own |
| Download in slices of a few seconds | Resuming exists already | An idle round trip, a plan and a place in admission for each slice. Each repeats all cursors: 32 kB for 600 tables, or a fifth of such a link |
| Poll on a second connection | No live reply under `Sync` | The same cursors, each time |
| **A live reply on a second connection** | Cursors go once. TCP shares the link. No change in nodes, proxies or the queue | A handshake, and a live reply's place on the node while the bulk lasts |

Only the last was built. The engine serves that *side reply* between two pieces of the bulk, so it needs no new lock, and the bulk then has it for at least as long.

## What is bulk

A round that has lasted a second, and at its pace will last four. Size alone would open a connection for every snapshot on a fast link. Time also covers many small tables, and a slow disk.

The side takes the tables that are current, most wanted first. Behind a large table it also takes those that were current at the last sync; their changes then come twice, and the first reply's are skipped.
A table that turns out large closes the side, and stays in its rank. All of that is paid from a sixteenth of the bulk's known bytes. Edits go whatever is left of it.
Under `Live`, one [amendment](live.md#edits-and-needs-on-the-same-connection) hands the tables back.

An import in small batches is bulk too, but no round of it is. So after each 64 kB of changes a live device asks for its turn, and reconnects if that takes 3 s. The changes then come in one round.

## Measurements

1.4 MB on 400 kbit/s without delay, in `bulk_test.go` with its link left slow. The times are the worst of four, in two runs on a loaded machine.

| The bulk | Order, s | Edit, s | All bytes, kB | Order without, s | Bytes without, kB |
|---|--:|--:|--:|--:|--:|
| A first `Live` | 0.5 | 0.3 | 1,420 | 27.0 | 1,415 |
| The same behind a proxy | 1.1 | 0.3 | 1,433 | 27.1 | 1,422 |
| A new need under `Live` | 0.3 | 0.7 | 1,420 | 27.1 | 1,415 |
| An import under `Live` | 0.3 | 0.7 | 1,420 | 27.0 | 1,415 |
| The same in 100 uploads | 1.6 | 1.4 | 1,421 | 25.6 | 1,414 |
| A first `Sync` | 0.5 | 0.4 | 1,420 | Not in that sync | |
| `Sync`, with two large tables before the orders | 1.0 | 0.4 | 1,450 | The same | |
| `Sync` of 200 small tables | 2.5 | 0.7 | 1,446 | The same | |

A link with a deep shared queue adds its delay to each round trip. That was not measured, nor was the cost of the handshakes in a storm of new tablets.

## The table that is downloading

Most apps have one main table, and a change to it waited for the whole download.

| Option | Why not, or why |
|---|---|
| The side reply follows the groups that have come | It misses the others. Each new group needs an amendment, which a browser cannot send |
| It only rings, and the tablet asks again | Three round trips and what is in flight, for every change |
| It fetches a group that has yet to come | It gets half the link, and the group comes twice. That is the last column below |
| **It follows the table from its [goals](goals.md) on** | Chosen. Its cursors never change. A change to a group that has come costs its own bytes. For another, the tablet asks again with that group first, and the goals keep the rest of the work as it was |

2.6 MB on 400 kbit/s without delay, in seconds, one run each. The last group has 160 kB, which takes the link 3.2 s.

| The change is in | Before | Now | By a second engine |
|---|--:|--:|--:|
| A group that has come | 50.4 | 0.5 | 0.2 |
| A group that an import leaves alone | 50.5 | 0.5 | |
| The group that comes last | 50.5 | 4.1 | 13.8 |

In Chromium on the same link, `BenchmarkUrgentOrder` took 0.3 to 0.6 s for a group that had come. The last group took 3.3 to 4.0 s in five runs, of which its 119 kB need 2.4 s.
So both miss "no more than the group's own download" by 1 to 1.5 s, for the new connection and what was in flight. A link with delay adds three round trips.

If the side reply has skipped nothing, the whole table stands at its last round, and is complete without another request.
Asking again is paid from a second sixteenth of the bytes. It is left out if over a quarter of the groups to come have changed, or the node took 5 s to answer, so that a storm's tablets do not queue twice.

## What still waits

- Changes to the downloading table once they have used up the side's share, or one round of them has been over two seconds of the link. So do those to a table whose reply could not list all its goals, or that is being levelled.
- Changes during a bulk of under about 85 kB, which pays for no handshake. Below 200 kbit/s that is more than a few seconds.
- Behind a proxy, changes that stand behind a long stream of small ones, since there is no turn to time.
- Changes during a long upload: under `Live` for one request of 256 kB or more, and under `Sync` to its end.

## Uploads that went twice

A busy node sends each shard's receipts and tables as they become ready, so a receipt can stand behind another shard's bulk. The tablet then took its own unanswered upload for urgent work, and sent it again on a second connection.
It applied once, but an overloaded cluster got long queues twice, and the simulator took the second receipt for a violation: for 75 to 84 of 2,400 tablets, in `return-after-21-days` at scale 0.02 in 5 s.
Now only a new edit sends it again, and an observer hears each receipt once. `TestAnUploadWhoseReceiptIsBehindTheBulkIsSentAgainOnlyWithANewEdit` shows both.
