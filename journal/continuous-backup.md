# Continuous backups

Backups were whole and by hand, so a lost cluster lost all that the office had written since the last. The aim was to lose at most 90 s, with bytes that follow the writes, and with no write waiting.

The figures are from `shift-change` at scale 0.03 with records from three public files: 1.82 million records in 65 shards, and 3,600 reconnects in 130 s. Five servers shared two cores of a machine whose other cores were busy, with a load of 30 to 40.

## What an increment is

| Option | Bytes for that storm | Result |
|---|--:|---|
| A whole backup each minute | 189 MB a minute | Not built. At scale 1 it is 6 GB a minute |
| The files that have changed on one disk | Not measured | Not built. Compaction rewrites files that hold no new write, and no two replicas have the same ones, so a change of node starts over |
| Each group's log since a version | 4.0 MB | Not built. It lacks receipts, conflicts, moves and the catalog, and each new kind of row would need its own code |
| The Raft entries | 11.7 MB, and 1 kB for each point | Chosen. They are all of the state and the same on every replica, and `Shard.Apply` replays them |

`zstd -1` would make them 6.7 MB. That was left out, since a full storm then saves only 170 MB, for CPU at its peak.

A shard's base is renewed once its entries come to a quarter of it, so bases cost four times the entries. It is also renewed after a week, or erased values would never leave. That is the one cost which follows the data.
Bases are taken one at a time, at any moment, from any replica. A node that fails so costs one shard's copy, where it restarts a backup by hand.

## The cut

A move commits in the source, the target and the source again. No point may have a step without the one before.

| Option | Result |
|---|---|
| Hold those steps back, as [a backup by hand](backup.md) does | Not built. It is 33 to 51 ms each minute, and 5 s whenever a node hangs |
| Cut at a time | Not built. Clocks may be 2 s apart, and steps a millisecond |
| Ask each leader for its commit index | Built, by ignoring the marker. With one link stalled for 300 ms, points had 19, 23 and 23 of 24 moving records in three runs |
| A generation in each entry and call | Not built. It changes two formats, and misses what a node learns through Raft |
| A marker ahead of every frame between nodes | Chosen. It is one atomic load for each frame, and nothing waits |

The first test put one node 60 ms away. By reasoning, that cannot fail even without markers: the question still arrives before anything that follows from another node's answer. Only a link that is slower than the way round tears a cut.

## Who writes

Each leader writing its own shards would spread the bytes, but a point would then depend on every node's link to the bucket. One writer makes a point one object, at 0.7 MB/s for a full storm. So the meta shard's leader writes, and keeps its place in a setting.
It is not fenced. Two writers can only make twins, each a true state, and pruning keeps what either needs.

The Raft log keeps what the chain lacks up to 1 GiB, unless the disk is short. A spool on disk would outlast longer outages, and would fill the disk in the longest. The price is one whole copy after such an outage.

## Keys

Nodes must not have the CA's key, and a bucket must not have any. The operator's command seals the authority for a public key, and the nodes seal the settings for the same. A passphrase would have had to be on every node.
Records are not sealed, so that a lost key loses no data. Access lies outside the points, since every restore wants the latest, and a revocation should wait for one small write and not for a minute.

## What it costs a storm

Three runs each, in turns. The backup was started as the window opened, so its first whole copy, of 6 s, is in the figures.

| | Without | With |
|---|--:|--:|
| CPU-ms a reconnect | 11.23, 11.74, 13.08 | 11.67, 11.25, 14.22 |
| Wait on servers at p99, s | 0.28, 0.29, 0.29 | 0.28, 0.28, 0.29 |
| In the worst five seconds | 0.47, 0.44, 0.38 | 0.34, 0.35, 0.49 |
| Largest server, MB | 256, 253, 255 | 293, 294, 339 |

The mean CPU is 3% higher, and the pairs differ by +4%, -4% and +9%. So the noise is larger than the effect, and these runs do not prove it to be under 5%. The target was a folder. A bucket adds an MD5 and TLS for each byte.

## How long a restore takes

That chain was restored from a folder to five nodes with five copies, with all processes on three cores and one disk.

| Step | Three runs, s | The slowest, times 33 |
|---|--:|--:|
| Check and replay 201 MB | 2.0, 1.5, 1.6 | 67 s |
| Send five copies, and form the cluster | 6.9, 5.8, 6.4 | 229 s |

Both steps read each byte a fixed number of times, so 60 million records extrapolate to five minutes. That was not run. It scales the fixed costs too, which overstates, and leaves out two things:

- The network. The command sends 6.5 GB to each of five nodes, which takes 260 s at 1 Gbit/s. The download takes up to 104 s more.
- The age of the bases. In three further pairs of runs, replaying 11.6 MB of entries added 1.1, 2.0 and 1.6 s. They were first allowed to grow as large as the bases, which would so have added 14 minutes. At a quarter it is 3.5, and all of this together is under 15.

Attachments follow once the cluster serves, at the speed of the link. In the runbook's test, a cluster destroyed 55 s after a point lost 55.8 s of the office's writes, and no tablet's edit.

## What an independent test found

A model that had not written the code tried it for a quarter of an hour. Nearly all that it found came from trusting the place, or the operator's folder, to be as they were left.

| Fault | Now |
|---|---|
| A folder without the key, as is right once that is in a safe, got a new one | The key in use stays, unless `--new-key` is given |
| A rehearsal that started its backups passed for the latest, and pruned the real chain | It is refused while the other writes. Otherwise both say so, neither is pruned, and a restore asks which |
| A share that lost its last seconds left every later point useless, with a healthy `status` | Each increment reads the last point back, and a new chain begins without it |
| One damaged object of access blocked every point | It is stored twice and each hour, and its loss is a doubt that other evidence settles |
| A restored cluster that stopped its backups left the place vouching for every revocation | It marks the place. One restored from an older backup learns of the place from the access logs or the nodes' files |
| `--at` brought back a shorter retention | The backup's own setting travels with the access |
| Keys rotated by an earlier release's command came back | The nodes' generation is in the chain, and raises a doubt |
| A leader that alone had lost its mount kept the duty | It names a deputy |
| A full bucket was never pruned, and throttling was taken for a lost attachment | Pruning needs no write, and only damage counts as that |

`--at` itself was refused by the command line at first, since only the library had been tested with it.

## Not done

Damage to an old object is found only by `verify`. A file that is uploaded again, long after it was collected, just as pruning deletes it is missing until its shard's next base.
