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

1. **A feed for each node and shard** makes one long poll: which tables have changed since Raft index N? Every replica remembers its last 512 to 1,024 changes by index, so a new leader goes on where the old one stopped. Otherwise it says "any", and all is planned once.
2. **Audiences.** Tables of replies that need, hold and decode the same are one audience. A change is planned once for it, by the ordinary planner, and only the table's number is spliced in for each reader. Audiences that reach the same versions merge.
3. **Senders**, one for each core, yield after 96 writes and never wait: they hand the kernel what it takes, and leave the rest to a goroutine.
4. **Anything unusual gets an ordinary round** for that reply and those tables, which then join an audience again: over 64 KiB queued, a change of over 48 KiB, a refusal, or a feed that has been stuck for 10 s. Only such a round tells a device of an error. At most 64 for each core compete at a time.
5. **The connection is taken from `net/http`** after the first round, which frees two goroutines with grown stacks, three buffers and the request. The bytes on the wire are the same.

An update needs no barrier, yet cannot take a device back. A table joins an audience only from a round that brought it to its head, and a replica behind that head refuses its cursors. A first round with settled or staged groups may stop short, so it is followed by a second.

## Measurements

The library's engine over the light store, on loopback: nine tables each, and 23 readers for each region. All servers shared two cores, and the tablets two more, on a machine that was busy with other work. Single runs.

| | Before | After |
|---|--:|--:|
| 12,000 tablets on three nodes: idle, cores | 0.48 | 0.11 |
| From acknowledgement to readers, p99, s | 0.22 | 0.03 |
| Two `_fleet` writes a second, cores | 1.94, of 2 | 0.55 |
| 3,000 tablets on ten nodes: idle, cores | 1.86, of 2 | 0.31 |
| A node is added: replies ended | 3,000 | none |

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

## For edits on the same connection

A reply's one goroutine already waits on its socket, and `catchUp` runs a round for any tables, so an upload or a new need would be a frame that leads there.
That goroutine now reads beneath TLS. Through TLS, a client's `KeyUpdate` makes `Read` write, holding the lock that a sender needs, so the socket must first learn to queue such writes.
