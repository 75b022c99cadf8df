# The data path at the worst minute, and in a bulk load

**Problem.** At [the first full run's peak](worst-minute.md), deciding, planning and applying took 48% of the survivors' CPU. A bulk load spent over half of its CPU on building snapshots. No stored format changed for what follows.

## The roofline

A reconnect has about 37 edits, and asks for some 50 groups. These are estimates, in µs, from warm benchmarks and about 0.1 µs for each wait for memory. The last column takes a reconnect at that peak as 6 CPU-ms.

| Work that this design cannot avoid | Floor | At that peak |
|---|--:|--:|
| Decompress, parse and check 12 kB | 50 | 210 |
| Read 20 chunks, and decode 30 records and their patches | 170 | 750 |
| Patch, hash and code them | 120 | 700 |
| Learn that four ids and a writer are new | 1 | 380 |
| Find and list 50 logs | 50 | 510 |
| Store a dozen rows and 37 blocks, three times | 150 | 280 |

The fourth row was furthest from its floor. The others are spread over hundreds of waits for memory, none of them large.

## Each change

The first three rows are from profiles of two full runs, as multiples of decompressing and parsing the uploads, which hardly changed. The first profile is of a peak, and the second of a whole window.
Units are from `BenchmarkReconnect/cold`, as multiples of applying, [as before](cold-caches.md); they are medians of three to six alternating runs on a busy machine, and differences under 0.3 are noise.
That benchmark's database is all in memory, so it does not show the lookups.

| Change | Before | After |
|---|--:|--:|
| A Bloom filter of each shard's keys: looking up ids, writers and imprints, which was 6.4% of all CPU | 2.6 | 1.0 |
| The filter remembers deleted places. Ids were two thirds of what was left, probably those of busy records that had just been deleted | 1.0 | Not measured |
| A table keeps its pages' addresses: looking those up, which was 2.4% | 1.0 | 0.26 |
| Reading ahead goes in key order, once for each record, keeps the last chunk, and keeps a record whose edit met a conflict: deciding | 5.7 units | 5.5 |
| An edit's fields are found in one pass, and the arena takes back unused room: deciding | 5.5 units, 239 kB | 5.3, 220 kB |
| A stretch of log knows its model, and parts are allocated together: planning | 2.1 units | 1.7 |

In the full runs, all deciding went from 14.4 of those multiples to 12.0, and planning from 3.5 to 2.8. **That is about 7% of a reconnect at the peak, where a third was wanted.** Applying did not get cheaper.

## What the filter costs

- **A scan after every start.** A node of the full fleet has 50 million keys. The guess was 4 CPU-seconds, and the first version took 20, at half a core, while the four returning nodes were serving tablets.
  Two fifths of that were atomic writes, each waiting for memory in turn. Reading 256 words first took `BenchmarkFillFilter` from 213 and 245 ns a key to 142 and 157.
- **So restarting all ten nodes costs more than one storm saves.** The filter pays only because a node is started far less often than it meets a storm, and because the scan is done with idle CPU: it slows to a hundredth of a core while entries are coming.
  The simulator starts its servers before the window, and so leaves that scan out of its CPU for each reconnect.
- About 1.8 bytes a key, so 90 MB there, and 0.2% of the CPU to keep it up on every replica. It gets at most a 32nd of `--memory`, and shards beyond that go without.
- The simulator's tablets are all new writers. A real fleet's are not, so about a quarter of the gain above would not be there to be had.

| Other ways to learn that an id is new | Why not; none was built |
|---|---|
| The database's own filters, on its last level too | An iterator and the memtable's search remain, which are over a quarter of the cost, and a file's filter is megabytes that the cache does not keep |
| A filter for each table, filled by its leader when first needed | 0.6 ms a table, all of it at the peak, which is about what the lookups cost |
| Storing the filter | It would save the scan. But a stored filter that lacks one key after a crash doubles a record. This is the next step, if starts matter |

## Bulk load

Each replica decoded a logged put to learn its key, decoded it again, and encoded it for the snapshot. A prototype had logged the snapshot's own code, which needs a new block format, and transcoding for older tablets.
But a put's code already ends in the bits of its snapshot code. So a compaction now decodes only the key at first, and then copies those bits while it decodes the body for the digest. The bytes are the same as before, which a property test holds.
A put whose id or place is spelled out, as a UUID may be, is still encoded again, and so is one that went as zstd. And a group that has only been loaded is sized by its log, in place of a snapshot built for that.

| Share of a load's CPU, from one profile each | Before | After, on the same scale |
|---|--:|--:|
| Reading the log for its keys | 9% | 3% |
| Decoding puts, and coding them again | 26% | 16% |
| Snapshots built to learn a size | 9% | none, but 2% more to list the keys |

Five servers loaded `shift-change` at scale 0.01 with public records, on a quiet machine, in turn with 0.4.0. CPU-µs a record:

| | 0.4.0 | Now |
|---|---|---|
| Until the last receipt | 45, 35, 38 | 33, 28, 28 |
| Until it is regrouped and trimmed | 117, 106, 105 | 84, 84, 80 |

**That is 0.79, and the aim was a half.** What is left: snapshots 30%, of which the decoding for the digest is a third; decoding uploads 10%; training models 11%; the leader's coding 7%; places in the database 8%; dividing groups 8%.
Only followers that trust the leader's digest, with the new block format, would take much more off, and then to about 0.6.

## A few large records

`shift-change` was given a fifth type of 40 kB of random bytes, with 0.5% of the records and a tenth of the writes. In one run at scale 0.003, tablets downloaded 1.44 times their need, and the servers prepared 366 MB to serve 975. **Nothing was changed for it.**

A group's busiest record is rewritten several times in a shift, and a tablet gets every version or else the whole group. So the waste follows from P3 and the groups' size. Each such write also outdates the snapshot, which is then written again whole.

| Option, not built | Estimate |
|---|---|
| A new snapshot shares the large chunks that have not changed | Far fewer bytes written, but writing them is only 2% of that run's CPU |
| Offer [thinned snapshots](thinned-snapshots.md) for groups of large records | About the need, for one more request and two scans for each tablet |
| Split a group whose log far outgrows it, until its busy record is alone | About the need, with no change to tablets. The cost model spreads writes by size, and would merge them again. This is the one to build |

## Not built

| Idea | At most, of all CPU | Why not |
|---|--:|---|
| Map the segments, in place of reading each chunk | 2% | [As before](segments.md) |
| Reuse an upload's arena and arrays | 1.5% | A repeat in the same batch is given its twin's receipt, which points into them |
| Code each update while reading ahead | 0.5% | It mostly moves work off the decider, which is not the limit |
| One cache entry for all of a table's logs | 0.6% | A large table could not give up part of its memory |

`BenchmarkReconnect` has edited five cells since `3816dccf`, and sixteen before, so its figures do not compare across that commit.
