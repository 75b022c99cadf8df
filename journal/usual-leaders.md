# Usual leaders

**Problem.** In a profile of `shift-change` at scale 0.1, four fifths of the work of deciding uploads came through another node.
A tablet can only go to the node that led its home shard at its last sync. The balancer evened out how many shards each node led, and not which,
so every restart or crash shuffled them for good.

**Options.** Redirect the tablet: that costs it three round trips on a slow link, and was not built. Or give each shard a usual leader that depends on the placement
alone, and return to it unless load says otherwise. That was chosen.

The first version left a returning shard away whenever that evened out load, even where the shards of a dead node could have done so. A test caught it, and those now move first.

**Result.** `shift-change` at scale 0.02 without faults, one profiled run each, on a shared machine with a load average near 150:

| | CPU-s in calls from other nodes, of about 19 | CPU-ms per reconnect | p99 wait on servers |
|---|--:|--:|--:|
| before | 3.29 | 10.05 | 0.22 s |
| after | 0.27 | 10.30 | 0.19 s |

The forwarding has gone, but these runs show no gain in total CPU. Most of that time is the deciding itself, which only moved. It needs measuring on a quiet machine.

Tablets now learn the usual leader even while another node stands in, and leaders also [follow CPU](slow-machine.md).
