# More live tablets than open files

**Problem.** A process may open 20,000 files on the machines of the target, and a node held 10,500 live tablets. The six that survive a site need 25,000 each. Memory was no bound.

## Options

| Option | For | Against |
|---|---|---|
| A smaller reserve | One constant | 12,000 at most. Done as well: the store keeps 2,000 files, not 4,000 |
| Three relays beside each node, as members of the cluster. Not built | Relays exist | Forty members, each with ports, a certificate, links to all others and a share of the memory. Tablets must learn which addresses fail together. Each follows every shard and plans every change again, and every sync takes a hop: 84 µs a delivery and 1.8 ms a move, where a node took 48 and 0.65 to 1.0 |
| Children that accept on a shared port, and end TLS. Not built | One address | They hold the keys, every ordinary reconnect is copied through them, and their handshakes escape admission control |
| The node passes a live reply's descriptor to a child, which copies ciphertext. **Chosen** | The cluster, the tablets and the simulated network see nothing new. There is one budget, and one plan for each change. A sync that does not go live pays nothing | One more hop for each update, and a protocol of seven frames. Linux only. A node's restart still moves all of its machine's tablets |

There is no new setting. `--memory` already bounded the live replies, and the node starts a worker when it needs one. So a node with a high limit, or under 4,000 connections, has none.

## What a worker costs

`BenchmarkDelivery` sends 150 bytes to some connections every 5 ms. These are CPU-µs for each, in three alternating runs on a virtual machine at a load of 50. The node's figures include the benchmark's own waking.

| Readers of a change | Direct | The first worker: node + worker | With raw system calls |
|--:|--:|--:|--:|
| 1 | 230-480 | 370-440 + 580-630 | 360-580 + 200-220 |
| 16 | 38-57 | 43-51 + 59-63 | 27-46 + 31-33 |
| 256 | 23-25 | 8 + 20-22 | 10 + 19-20 |

The write to the socket is the floor, and only changes process. What is added is one waking for each batch, so batches are now at least 4 ms apart, where these runs had 1.

Whole nodes, with the first worker: three of them on two cores, and 12,000 live tablets of the library with nine tables each. Three alternating runs, with no connection in a worker and with all:

| For each tablet | None | All |
|---|--:|--:|
| Idle, CPU-µs a second | 7.0-8.2 | 8.6-9.2 |
| A change that 38 read, with its commit, CPU-µs | 110-129 | 142-158 |
| A change that all read, CPU-µs | 23-27 | 24-26 |
| Coming back after a kill, CPU-ms | 1.1-1.6 | 1.7-1.9 |
| Live heap and stack, kB | 18.1 | 18.2 |

A worker with 4,000 connections had 9 MB of its own. After the change to raw system calls there was time for one pair, with 6,000 tablets at a load of 140: 141 against 158 µs for the change that 38 read, and 1.5 against 2.1 ms to come back, with 1.0 and 2.7 dials. So the gap is narrower than a relay's, and not closed.

**Wrong guesses.**

- That a loop around `epoll_wait` is as cheap as it looks. Each ordinary system call woke the Go runtime's monitor thread, which was two thirds of a small batch's cost.
- That the link to a worker could be an ordinary `net.Conn`. At full size a node's run queue took 60 to 100 ms, and the writer paid that each time the link's 200 kB were full. No local run had shown it.

## Sizing

One node took 25,500 live tablets of the simulator, with a budget of 1.75 GiB. When 21,400 had connected, it had 0.96 GB resident and 4,100 files, and its fuller worker 10,010 files.
That is 45 kB each, the node's fixed part included, against the rule's 64 KiB. The run then broke down and gave no waits: its tablets shared the node's four cores, and used up the machine's 28,000 ports to one address.
On separate machines, a node of `storm-day` held 32,600 until overload dropped them. The rule for cores comes from [`connected-day`](where-the-time-goes.md#the-fifth-question).

## Restarts and a flapping site

`rolling-restart` and `flapping-site` have not been judged at a size that matters. Both were first started together at scale 0.04, with every connection in a worker, on four cores that other work saturated. The first was stopped when not all of its tablets had connected after two minutes.
The second **failed**: it broke no promise, but 509 reconnects timed out, and changes waited 430 s. The simulator itself was 64 s late, so that does not tell what the servers would do on cores of their own.

They were then played one after the other, once each, on 8d8b33fd with `--scale 0.004 --window 120s --servers 10`. That is 600 live tablets, and faults a fifth as long. No promise broke, and no tablet failed.

| p99 wait, s | Worst minute | Worst calm minute | Elections |
|---|--:|--:|--:|
| `rolling-restart` | 1.2 | 0.9 | 9 |
| `flapping-site` | 5.8 | 0.8 | 64 |

A clean restart should cause no election. Those nine fell in one minute, at a load of over 200, and were not traced. A time limit ended that run's command, though it had printed its report.
