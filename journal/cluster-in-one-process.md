# A cluster in one process

## The problem

The server as a whole could be tested only as processes on a real clock. Such a run depends on the machine's load: a starved node misses its deadlines, and the run then tests another history than its plan.
It also needs a build, ports and a poll for each fault. Two nodes could not even share a process, since six counters were global.
The test build was made by rewriting the source of every package that reads the clock, so it shared little with the shipped build.

## Options

| Option | For | Against |
|---|---|---|
| **`testing/synctest`, with the network and the disks handed in** (built) | The real `node.Run`, TLS, HTTP, Pebble and tablet library. It is an ordinary test | Goroutines are still scheduled freely, so a seed fixes the faults and not the run. A wait for a `sync.Mutex` stops the clock |
| Every component as a step function, on one thread | A seed replays exactly | It means rewriting the gateway, the router and the host, and leaving out `net/http` and Pebble's goroutines. Not built |
| Go's `faketime` build tag | Time passes during a wait for a mutex too | It is meant for the playground: it frames all output, and recompiles everything. Not built |
| A second harness beside `chaos` | No change to a working one | The plans and faults would be written twice. Instead `localcluster` and `chaos` take `Machines`, and the same code plays both |

## What it took

**A kill.** A goroutine cannot be killed. So `memcluster` waits until every goroutine is blocked, copies the node's disk, closes its sockets, and lets it shut down on the old copy, which nothing reads again.
Pebble's `CrashClone` with all unsynced data looked like that copy, but its source shows that it also brings back removed files. That is right for a power loss and wrong for a kill, which uses `vfs.Clone`.
Real folders, such as a tablet's, are copied at that moment and put back afterwards.

**Locks.** The first run hung at once: one goroutine of a request waited in `sync.Once` while another waited for a barrier. Virtual time moves only if every goroutine is blocked on a channel, a timer or a condition.
Five locks are held across such waits: two in a request's lane, the reply's, a ticket's, and the one for reviewing models. The reply's showed in only one of twelve seeds.
They are now those of `longlock`, which wait on a `sync.Cond`. A channel would have done, but costs an allocation for each lock of each request.

**Pools.** zstd's encoders hold channels, and a channel belongs to the bubble of virtual time that made it. Two collections empty every `sync.Pool`, so they run before and after each test, and such tests cannot be parallel.

**The clock.** Handing a clock only to the code that writes dates would have given each node its own. But a jump is there to find code that reads the wall clock by mistake, and that code would not have used it.
So all of the server reads `clock.Now`, a test keeps it so, and the test build replaces that one variable. It is one for each process, so jumps are still played on real processes, as are pauses and failing disks, which end a process.

## What it gains

The guess was that virtual time would make runs many times shorter. It does not, because the checker's clients never rest. A run of 31 to 80 virtual seconds took 18 to 114 s on two cores of a busy machine.
In a profile of one, TLS handshakes were 17%, the tablets' SQLite 10%, and the servers' request handlers 13%. Only idle time is free, such as a quorum that is lost for 12 s.

What it gains is independence of the machine. A slow machine changes no timeout, so these runs can use idle cores at the lowest priority, and under the race detector they play the same timing.

| Planted bug | Fault | Reported as |
|---|---|---|
| No de-duplication | Kills | P2 |
| Acknowledging before fsync | Power loss on every node | P1 |
| A skipped barrier | Partitions | P6 |
| Voting from an old disk | An election with an old disk | P1 |

Each was caught in the first run, in 4 to 10 s. Without a planted bug, 127 of 128 seeds kept every promise, four of them strained and four with restores.
Seed 607 broke "no needless download": a device that takes whole replies in zstd got a snapshot of 548 bytes in place of a log of 210. The planner then held such a log's plain size against a compressed snapshot, which fits. It no longer does.

## Two findings on the way

**The planner's tests under the race detector.** One test took 1.5 s without it and 100 s with it, most of that in the kernel. With the detector, `sync.Pool` drops a quarter of what it is given, and the codec takes a zstd encoder of several megabytes for each record.
`heavypool` keeps them in such a build, and the test fell from 130 to 29 CPU-seconds. The rest is the detector's ordinary cost inside zstd.
Leaving zstd out of the detector gave 9 s, but would hide a race on a buffer that it reads, so it stays in. SQLite's translated code touches only its own memory, and is left out: four tests of the tablet library then took 10 to 26 s in place of 32 to 70 s.

**The test disk of real processes** remembered unsynced writes by inode, and did not forget a deleted file's. A power loss could then cut short another file that had taken the inode.
In one run a node found its mirror of the meta shard empty, although that file is synced before it gets its name. This is the only cause that the code allows. `TestPowerLossSparesAFileThatTookADeletedOnesInode` covers it.
