# Charging a request for what it does

**The problem.** The checks of disk and memory went by a request's size. A move, a resolution or a review is a few bytes, and can write or return megabytes.
Three releases had each mended one such request, and an independent tester (a model) found [three more](bugs/small-requests-stop-node.md) in 0.6.0.

## Disk

| Option | Verdict |
|---|---|
| Estimate each kind of request before it queues | Rejected. That is what kept failing: each new kind needs its own estimate, and a crowd passes before any of it has written |
| Check the reserve as each job is decided | Chosen, but not enough. The measure of the disk lags, and knows nothing of what waits in memory |
| Count each entry's true size where it is proposed | Chosen. Followers already did so for the entries that they take, and only the leader's own were not counted |
| Undo a move whose target has no room | Rejected. A refusal is a move's final verdict, so it would need a new kind, which nodes of 0.6.0 would store as a failure |
| Let such a move wait for room | Only as the last resort. Its record stays locked, and an export waits for it |
| Let few large moves begin at a time | Chosen. They already had to take turns after they had begun |

So there are two lines, and every write passes both.

1. **The reserve** is policy. `Decider.decide` refuses a job that adds data when the disk is down to it. What ends a promise, or frees space, passes: a move that has begun, a locked part of a review, a verdict without edits, a trim.
2. **The disk's end** is arithmetic. `Host.Propose` refuses an entry unless twice all that is not yet flushed fits, with an eighth of the reserve left. It knows nothing of requests, so a new kind cannot forget it. Entries of up to 64 KiB always pass, so that a full cluster can elect and trim.

**A wrong guess:** that the reserve covered whatever waits in memory, so that the second line was only a precaution. On a small disk the reserve is a quarter of the disk, and can be far less.
With the default memory and a disk of 400 MiB, 0.6.0 took 196 writes of 1 MB, and refused the rest with 66 MiB free. After a kill it could not start: replaying them filled the disk.
It now takes 172, starts again with 68 MiB free, and has them all.

If another program takes the last byte, the node still stops. In one run with 1 GiB of memory it did not start with 64 MiB free, and with 200 MiB it had every acknowledged write.

## Memory

The leader already set memory aside for the records that it decides on. The gaps were before and after it, in the office's handlers.

| Option | Verdict |
|---|---|
| Charge every resolution for the largest conflict | Rejected. A small node would run one at a time, however small |
| Read first, and then wait for a larger share | Rejected. The values are held during the wait, which is the bug |
| Hold the leader's reservation until the reply is encoded | Rejected. A repeat has no reservation, and the reply may be encoded on another node |
| A replica or leader gives no more than the request was charged for, and the request asks again | Chosen. Reads of one record already did so |

`office/sized.go` does that for conflicts and refused calls. A write cannot be made again, so the leader withholds a large receipt's values, and the request reads them afterwards (`office/withheld.go`).

Peak resident MiB of a node with `--memory 256MiB`, for 80 requests at once on records of 3.6 MB. Each is a single run, and the node had 100 to 270 MiB before it.

| Request | 0.6.0 | Now |
|---|--:|--:|
| A small patch; a change of place | 165; 167 | 166; 173 |
| A failed condition; a delete | 294; 277 | 243; 246 |
| A small patch that overwrites the value, and gets it in its receipt | 504 | 311 |
| Its repeat | 507 | 303 |
| Reading the conflict; listing them | 273; 273 | 266; 263 |
| Counting them | 316 | 312 |
| Keeping the current value, with `require_hash` | 1,351 | 257 |
| Keeping the lost value | 811 | 260 |

**A second wrong guess.** Withholding mended the repeat, but left the first patch at 490. A heap profile showed 251 MB of lost values under the decider.
An upload that finds no memory is rolled back and waits. The rollback had only shortened its list of outcomes, so each waiting upload kept its conflict. Tablets' uploads did so too.

**A third wrong guess** was that the rest was the node's caches. `TestSmallRequestsAboutLargeConflictsStayWithinMemory` allows 384 MiB, and once saw 386 on 32 cores. There were two causes, and no request held either.

- **malloc.** The resident memory rose to 311 MiB while Go's heap stayed under 90. With cgo, which a plain `go build` uses and a release does not, the database's blocks come from malloc, and a large conflict is one block.
  Once glibc has seen such a block freed, it keeps later ones in its arenas, of which it has up to eight for each core. The node now fixes that threshold at 512 KiB.
- **Room in patched records.** A patch that shrank a record of 3.6 MB to a few bytes left it in memory of its old size. A model's review, which comes at its own time, counted its samples by their length and held 181 MB of such room.
  The store's search had a guard against that, and its scans had none. `Arena.Patched` now leaves out what the patch replaces, at the cost of a second pass over the names of a record of over 4 KiB.

| That test's peak, in single runs with `GOMAXPROCS=32` on three busy cores | MiB |
|---|--:|
| Before | 311 |
| With the threshold | 252, 257, 231 |
| With both | 211, 226 |

**What is left.** The crowds that list and count such conflicts have not been measured again, nor has a build without cgo. A large conflict is one row of the database, which reads it whole.

## Cost

Server CPU, before and after this change alone, run alternately on three cores of a machine whose load was over 60. A reconnect cost 2% more on average, which five such runs cannot tell from noise.
The longest of the 1,200 waits, among four kills, was longer in each of the first three pairs, so two more were run. Both sides then had long and short ones. A trial run after the change had 0.90 s, at 8.45 ms.

| | Before | After |
|---|--:|--:|
| A put through the office, µs | 635, 575, 620 | 650, 575, 530 |
| A patch | 588, 576, 570 | 584, 555, 519 |
| A move | 1,015, 1,005, 940 | 855, 1,135, 1,000 |
| A reconnect in `shift-change` at 0.01, ms | 7.69, 7.73, 7.65, 7.83, 7.69 | 7.48, 8.07, 8.12, 8.07, 7.54 |
| Its wait at p99, s | 0.26, 0.39, 0.38, 0.37, 0.32 | 0.36, 0.34, 0.36, 0.39, 0.36 |
| Its longest wait, s | 0.55, 0.89, 0.60, 1.27, 0.52 | 1.27, 1.30, 1.28, 0.54, 0.51 |

A job costs one more look at the nodes' conditions, and an entry one comparison. A move reads its record once more. Conflicts of over 42 KiB are read twice, and a node resolves at most five of them at a time.
