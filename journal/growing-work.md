# Work that grows with the data

**Problem.** A day's write cost 3.7 CPU-ms at small scale and 11 at full scale, on as many nodes. A review named two suspects, by extrapolation.

## Visits to pending groups

A group with a replaced snapshot was visited every 2 s, which also loaded its table. After a start, large snapshots stay for ten minutes, since what was sent before it is unknown.
A counter confirmed it: five idle nodes made 2.5 visits a second at scale 0.005, and 1,430 at 0.05, where each group of a table is larger.

| Option | Outcome |
|---|---|
| Visit all, but only once a minute | The review's prototype. The cost still grows, and a purge's limits would be a minute late |
| One deadline for the shard | A storm spreads the deadlines, so one is always due |
| **A deadline for each group, in memory** | Chosen. A group is visited when its row is written, and when its time or the shard's log has run out. A changed limit visits all |

The room for replaced snapshots used to go to the groups whose names sort first. Now those go that would expire first.
Each shard also searched the database for purge orders every 2 s, and now remembers that there are none.

## Key filters

[Filling them](data-path.md#what-the-filter-costs) read every key after a start, and until then every new id was looked up in the database. So a node that came back into a storm paid twice.

| Option | Outcome |
|---|---|
| Store it at a clean stop | No help after a kill, which is the case that counts |
| Store all of it with each checkpoint | 1.4 MB a shard each time, at full scale |
| Store it now and then, and read only the database's newer files at a start | Compactions mix the old keys into those |
| **Store its words now and then, and the new hashes with each checkpoint** | Chosen. A new key costs 8 bytes, and as much again when the words are next written |

`BenchmarkFillFilter` takes 236 ns a key, and `BenchmarkLoadFilter` 3.4, on one busy machine. For a node's 50 million keys that is 12 s against 0.2, which a start now waits for.

The danger is a filter that lacks one key, which would double a record. `filterstore.go` has the four rules against that, and each has a test that fails without it.
The hash of the bits had a seed for each process, and is now fixed. The slots that name deleted keys keep the secret one: there two keys with one hash would give a wrong answer, and not only a lookup.

A start used to clear a filter of its deleted keys. Without that, sizing the next filter by the last one's count would have doubled it for ever, so it is now sized by the database's own count.

## Result

Five nodes with 83 writes a second. The three clusters ran at once on three cores of a machine with a load average over 100, where a write cost twice its usual CPU. This is one run, and the new build has [the other changes](store-cpu.md) too.

| | Before, scale 0.05 | After, scale 0.05 | After, scale 0.005 |
|---|---|---|---|
| CPU-ms a write, in two slices of 8 s | 7.41, 7.11 | 5.77, 5.50 | 5.63, 5.04 |
| Idle, cores | 0.156 | 0.073 | 0.088 |
| CPU-ms a write, in the 8 s after four nodes restarted | 9.23 | 9.23 | 5.79 |

**At ten times the data a write costs at most a tenth more, and idling no more. Full scale was not measured.** An earlier pair of the old build, run in turn, gave 6.67 and 6.69, so the mark was probably met at these sizes before, and only the idle cost and the counts show these changes.

**The seconds after a start still grow with the data,** and did not get cheaper there. The guess was that the filters were most of that. The likely rest is the scrub, tables that are loaded again and the Raft log's replay, which were not separated.
