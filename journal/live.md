# Connected tablets

## The problem

In 0.4.0 each live reply was a loop of its own: wake, sleep 100 ms, pass a barrier on all its shards, plan all its tables, write. If its node lacked one of the shards, it did that twice a second, changes or not.
So work followed connections, and not groups. One write to `_fleet` made every connection's goroutine ready at once. Go has no priorities, so Raft's keepalives stood behind them, and peers took the node for dead.

## The floor

| For each connection | Floor | Why |
|---|--:|---|
| A change | 5 to 10 µs | One `write` of one TLS record. On loopback that call also does the receiver's half of TCP |
| Idle CPU | 1 µs a second | The same write as a heartbeat, every 8 s by default |
| Memory | About 8 kB | `crypto/tls` keeps two ciphers and the buffers of its handshake; the token's claims; 32 bytes for each table. A parked goroutine adds 2 to 4 kB, and the collector doubles the heap |
| From the acknowledgement to a reader | Half a round trip from the leader, and a whole one more if the node lacks the shard | |

## The design

1. **A feed for each node and shard** makes one long poll: which tables have changed since Raft index N? Every replica remembers its last 512 to 1,024 changes by index, so a new leader can go on where the old one stopped. After a longer gap or a failed poll, all is planned once.
2. **Audiences.** Tables of replies that need, hold and decode the same are one audience. A change is planned once for it, by the ordinary planner, and only the table's number is spliced in for each reader. Audiences that reach the same versions merge.
3. **Senders**, one for each core, yield after 96 writes and never wait: they hand the kernel what it takes, and leave the rest to a goroutine.
4. **Anything unusual gets an ordinary round** for that reply and those tables, which then join an audience again: over 64 KiB queued, a change of over 48 KiB, a refusal, or a feed that has been stuck for 10 s. Only such a round tells a device of an error. At most 64 for each core compete at a time.
5. **The connection is taken from `net/http`** after the first round, which frees two goroutines with grown stacks, three buffers and the request. The bytes on the wire are the same.

An update needs no barrier, yet cannot take a device back. A table joins an audience only from a round that brought it to its head, and a replica behind that head refuses its cursors. A first round with settled or staged groups may stop short, so it is followed by a second.

## Measurements

The library's engine over the light store, on loopback: nine tables each, and 23 readers for each region. All servers shared two cores, and the tablets two more, on a machine whose other cores were overloaded.
Old and new took turns, three times; rows with two figures had two runs. The new build also had half an hour of other changes to the servers.

| 12,000 tablets on three nodes | Before | After | Mostly from |
|---|--:|--:|---|
| Idle, cores | 0.48, 0.51, 0.55 | 0.11, 0.12, 0.11 | No barrier or plan in a heartbeat |
| From acknowledgement to readers, p99, s | 0.22, 0.24, 0.23 | 0.033, 0.031, 0.025 | The feed |
| Two `_fleet` writes a second, cores of 2 | 1.94, 1.91, 1.86 | 0.55, 0.59, 0.55 | Audiences |
| The same, for each write and reader, CPU-µs | over 58 | 16 to 18 | |
| The same, acknowledgements' p99, s | 1.9, 2.5, 1.8 | 0.59, 0.36, 0.43 | Senders |
| The same, to its readers, p99, s | 1.4, 1.5, 1.5 | 0.60, 0.37, 0.49 | |
| Growth of heap and stacks, kB for each | 75, 75 | 42, 40 | Leaving `net/http` |
| Growth of resident memory, kB for each | 90, 93, 96 | 55, 59, 59 | |
| 72 reconnects a second beside them, ms p50 / p99 | 73 / 183, 70 / 184 | 65 / 130, 71 / 137 | |
| Those that only read | 43 / 103, 46 / 140 | 62 / 130, 66 / 138 | Not traced |

The five parts were built together, so the last column is by reasoning, and no part was timed alone.

**Memory.** That growth includes about 100 MB for each node that does not depend on the connections. With 10,000 on one node it was 27 kB each, and a heap profile gave them 14 kB each, besides 3 kB of stack. Half of the 14 is TLS. With the collector's room that makes 31 kB, and a reply is charged 32 KiB.
With amendments, `BenchmarkLive` gives 58 and 59 kB each for 4,000, and 40 and 37 for 10,000: so 26 kB for each further one. With 12,000 and a limit of 20,000 files it gave 31 and 35, but changes took 12 s at p99, probably because some were turned away.

**Ten nodes,** single runs. 3,000 idle tablets took 1.86 cores of the two before, and 0.31 after. With 14,000 it was 0.39, of which the empty cluster takes 0.25: so 10 µs a second for each, or 28 with the nodes' own idling. Changes reached their readers in 0.09 s at p99. An eleventh node ended all of 3,000 replies before, and none after.

**A site's return.** `connected-day` at scale 0.02, with few records and a window of 90 s: 285 and 278 new connections in the two tenths after the return, against about 280 in calm ones, and no election. The old storm's cause was not isolated; [that run](simulator-sites.md)'s servers were short of CPU from polling.
Changes waited up to 9 s at p99 as the site went dark. That is its tablets' `LiveSilence`, which no server can shorten.

The manual's core for each 15,000 tablets is an estimate: a write to `_fleet` then takes a quarter of a second.

## Options that were not built

- **Watching the node's own replica.** A follower hears of a commit with the next frame, up to 500 ms later. 0.4.0 hid that, since its barriers kept frames flowing. The leader's reply to the poll carries the commit along.
- **One stream for each pair of nodes,** in place of a poll for each shard. It has fewer messages, but a change that is applied while the lead passes belongs to neither stream. An index has no such gap.
- **Pushing the blocks with the tables' names.** It would save a round trip where the node lacks the shard, but needs a second planner, for models, splits and digests.
- **Sharing by group, not by standpoint.** Devices with different needs in one table are planned apart, though their blocks were coded once. `TableStart.digest` depends on the needs.
- **No goroutine for each connection,** by a poller of our own. It saves only that stack, and would not work on the network in memory.

## Members and spreading

A change of addresses used to end every live reply, since only `Hello` tells them. Now a reply stays while its device knows a majority of the nodes: it then finds one whenever the cluster can serve. New keys or published addresses still end it, over 16 s.
A node must lack a quorum for 4 s before it ends them all. One that is over half full, and a tenth fuller than the mean, sends away 2% of its replies every 5 s. A live reply has `Connection: close`, which makes the library of 0.4.0 move on when it finds no room.

While any node is of 0.4.0, feeds plan all their audiences twice a second in place of the poll.

## Edits and needs on the same connection

In 0.4.0 an edit ended the live reply, and the next request described every table again. Now the device *amends* the reply: it asks for the turn, and then sends a request that names only the tables which it writes or needs otherwise.
The node still has their cursors, and of their ranges only the difference is sent.

| Bytes both ways, TLS included | Before | After |
|---|--:|--:|
| An edit, with one need | 4,300 | 300 |
| An edit, with 600 | 32,200 | 300 |
| An add, with 300 tables and 2,000 ranges in its own | 47,500 | under 1,500 |
| Another range, or another table, with those | 93,000 | under 1,500 |
| A move, with those | 136,000 | under 1,500 |

| Option | For | Against |
|---|---|---|
| Uploads in a request of their own | No change in the node; passes any proxy | A handshake after 20 s of rest, and two connections for each tablet. **Kept for proxies and browsers** |
| Send the amendment at once | One round trip | Updates cross it: they have numbers that it reuses, and cursors that it replaces. An edit would be sealed for a link that died minutes ago, and could no longer be withdrawn |
| **Ask for the turn first** | Nothing is in flight, so the answer is read like any other | Two round trips, where 0.4.0 took three |
| HTTP/2 or WebSocket | Standard | Brings back the goroutines and buffers that each connection has just lost, and every balancer would need new settings |

Only the first and third were built.

**An edit that changes nothing brings no update,** yet it is shown until its table reaches the receipt. So an amendment always asks for the tables that it writes. Behind a proxy the device waits 3 s for the update, or not at all if the receipt says that nothing has changed, and then asks for those tables alone.
A receipt that is an error ends the reply, since the upload may be in the next update all the same.

**Wrong guess: a turn comes within a round trip.** A tablet that commits more slowly than the office writes has minutes of rounds waiting in sockets, and its turn is behind them. 0.4.0 dropped those with the connection. So after 3 s of other rounds, the device does the same.

The node waits beneath TLS, and reads through it only while it holds the reply's lock. A client's `KeyUpdate` makes `Read` write, which could otherwise block a sender.

## At the limit of open files

With 20,000 files a node holds 10,500 live replies. With the manual's 100,000 its default memory is the bound, at 57,344.
Three nodes with 2,048 files, on two cores, were offered 2.6 times the replies that they hold, and 3.9 times with one frozen. In that one run load caused no election, and reconnects beside them took 0.06 s at p99.
The surplus tablets polled, at about 1.2 CPU-ms each time, and had every change within 12 s at p99. Their own edits wait for the next poll too. The reserve of files was left as it is, since a store that cannot open one stops its node.
