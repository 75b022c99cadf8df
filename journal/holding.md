# Holding in place of refusing

**Problem.** In [the storm day's fourth play](where-the-time-goes.md#the-table-for-play-4) the worst minute's work about fitted the CPU, yet the median ordinary tablet waited 27 s and 12,276 failed.

| Seen | Cause |
|---|---|
| 11,700 of the failures | The simulator's deadline of two minutes. Five in six were last turned away before a handshake, and most had dialled 6 to 14 times. The other 570 had a wrongly prepared store |
| A third of the CPU achieved nothing | Tablets were called back three times for each place, on purpose. Each return went to the next node, so most got in away from their leader, and their tables were passed on |
| Live tablets left | A lapse of trust ended every live reply. So did a call that came while the node was shedding |
| Bulk ran while ordinary tablets were refused | Bulk work fills idle cores, so the node saw no spare CPU. By that measure it then counted seven eighths of its slots as a queue |
| The lobby stood at 680 MB | By reading, a connection whose request had been refused stayed charged 28 times its body while it idled. It was no real memory |

## The design

| Question | Choice | Why not the other |
|---|---|---|
| Where does a tablet wait? | Before its handshake, in one queue by claimed age | The kernel's backlog has no order of urgency and cannot say "hold". After the handshake, a burst's handshakes compete with the live tablets', and a dropped link wastes one |
| How does it know that the node lives? | Five bytes beneath TLS, every 3 s | [Holding with two heartbeats a second](shedding.md) had doubled a severe overload |
| How many are let in? | As many as keep all slots full | **The first version went by spare CPU,** as shedding does. By arithmetic that lets in 90 a second when commits take 1.2 s, while bulk has the rest. It was changed before any run could show it |
| Who moves to another node? | One that would wait 1.5 times the others' mean, and more the longer it has waited | Never moving keeps a starved node's tablets on it. Always moving is what passed the tables on |
| What of work that has got in? | It waits: for a slow leader up to 15 s of its commits, for a stream, and for the cores in order of age | Each refusal threw away a handshake, a barrier and a plan |
| A lapse of trust | Live replies pause, and move by referral after 5 s | A cut-off node's tablets now leave after about 6 s, and no longer after 2. That is still less than a silent node's 8.7 |

Tablets of 0.6.0, browsers and tablets behind a proxy that ends TLS are shed as before, by their age against the queue's oldest.

## Measurements

**At full size.** One play each, of one preparation. The second build also has that hour's cheaper live passes and steadier leaders, so the gain is not this change's alone. The figures are the whole cluster's, each second.

| | d97795aa | With holding |
|---|--:|--:|
| From 80 to 100 s: syncs finished, and dials turned away | 2,609 and 9,065 | 4,726 and 1,619 |
| From 100 to 120 s: the same | 2,292 and 4,710 | 2,523 and 448 |
| From 100 to 120 s: syncs answered `overloaded` | 647 | 0 |
| Tablets are turned away, or held, until | 320 s | 140 s |
| Failed tablets, in all | 6,632 | 0 |

**The marks are still missed.** In the worst minute the p99 was 28 s for ordinary reconnects, 49 s for live changes and 52 s for dispatches, against 15. Live calls took 7 s, and bulk 33 s of its 120.
The rooms held 28,000 at the peak. Most of those turned away came from the two slowest nodes, and one room was full.

**On one machine.** Five servers shared one core. 5,200 tablets came in 20 s beside 800 live ones, which is about twice what the core can do, and two servers went silent at 4 s. The old and the new build ran side by side.

| One pair each | d97795aa | 7169f08d |
|---|--:|--:|
| Ordinary tablets' wait: half, and 99%, s | 12.7, 25.4 | 8.8, 17.2 |
| Their dials | 3.9 | 1.7 |
| From losing a live reply to having one: half, and 99%, s | 2.3, 16.9 | 2.8, 11.4 |
| A live tablet's call, 99%, s | 19.5 | 8.3 |
| CPU-ms for each reconnect | 10.0 | 8.8 |
| The same tablets in 65 s: the ordinary wait at 99%, s | 0.8 | 0.8 |
| And the CPU-ms | 14.4 | 13.7 |

So a reconnect costs no more in the overload, but that says little: a calm run has small batches, and three times as long to idle. The simulator was up to 0.9 s late in the overload.

A second overloaded pair ran on a busier machine, with the simulator 26 and 12 s late. The ordinary p99 was 41 s before and 33 after, at 12.6 and 11.1 CPU-ms. But **live tablets came back later,** after 34 s against 24 at 99%. That was not traced. On so slow a node, full slots alone are several seconds' work.
A third, with the simulator 33 and 25 s late, gave 44 and 26 s, at 12.1 and 10.4 CPU-ms, and 32 and 14 s for live tablets.

**A rig that showed nothing.** Ten servers on four cores, with 6,000 reconnects and 3,000 live tablets, gave an ordinary p99 of 17.5 s before and 16.1 after. Each had 512 slots, which took in nearly the whole backlog, and the simulator ran 4 s late.

## Bulk gives way, and backlogs get more

In the full-size play bulk still ran at the rate at which it came: 400 MB/s, while 9,500 tablets were held. From 150 s on, the survivors had five cores to spare.
On one node it took 9% of the process's CPU, against a share of 6%, and the kernel's work for its bytes is in no share. So a bulk download now does not begin, for up to 45 s, while tablets are held or edits are a second late.

What was late in that play was the uploads of the back office and of returning tablets. From 100 to 150 s their slots were full, and up to 2,400 waited to be passed on. A room with a queue leaves no core idle, so they had their quarter and no more.
They now get half while the room holds only ordinary tablets. Live tablets that come over still go first, and a node without a queue is as it was.

Tests in virtual time show both orders. **Neither gain had been measured when they were written,** and the half is a guess.

## What stands in the way

- **A dispatch waits in the same slots as the backlogs,** if its back office has over eight requests under way. And at most 13 large uploads a second pass a node of four cores once each takes 2.5 s.
- **Ordinary tablets' builds** were 6.5% of that node's CPU, three times bulk's. Those that have queued could take a longer tail, as bulk does. That trades CPU for bytes, and was not tried.
- **Dead live replies.** After a silent drop the old reply stays until TCP gives up, which in the simulator is never: the nodes had 223,000 for 150,000 tablets at the end. `TCP_USER_TIMEOUT` would end them on a real network.
- A tablet that has been held sends no probe for two minutes, so it notices a silent drop after 5 s.
- The checker's tablets reach the nodes through a proxy that ends TLS, so no run of it meets the waiting room.
