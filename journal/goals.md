# Goals: a sync that ends

## The problem

In `large-values`, the slowest tablets waited 85 s beyond what their links need, while the servers waited under one. Its tables grow about twice as fast as 400 kbit/s carries them, and a sync chased them in three ways:

- After a drop, only the group that had begun kept its goal, and only if it had not been split. The others went to their newest versions.
- A call of over 64 kB is saved after its table has come. Its receipt raised the whole region.
- A table's position was learned only when its turn came, which can be a minute later.

The same cause kept a sync from ending [while groups were split after every drop](bugs/regrouping-outruns-cut-sync.md).

## Options

| Option | Why not, or why |
|---|---|
| The tablet names only a position, and the node finds each group's version there | The history is by shard, so that is a scan of all that the shard has done since. And no digest is stored for an old version |
| The node remembers the plan | The servers keep nothing for a device, and it may resume elsewhere |
| Ask for heads before each long download | The tablet does not know that it is long until it has begun. And no snapshot is kept for a head that nobody was offered |
| **The reply lists its goals, and the next request names them** | Chosen. 15 to 60 bytes a group, in replies of over 32 kB. Offering a snapshot already keeps it for a download that resumes |

A goal travels as a `Staged`, so the gateway's limits, the cache of replies and the live replies needed no change.
The planner covers the needs with the groups that have goals or are settled, closed or not, and the rest with live ones. A group cannot stay if another part is made from it. A goal that no log or snapshot reaches is given up, and the plan is made again.

That replaced two older mechanisms: the planner's rule for settled groups that have been split, and the tablet's request for heads, by which it levelled a table. Against a node of 0.6.0, levelling now needs one uncut reply.

For a late receipt, the tablet raises the groups in which its copy has the edited records, and those that the edits name. It looks again once the table has come, since others may have moved them.

## What each step gained

`sim run large-values.toml --servers 3 --full-copies 0`, on the public records and one preparation, on a shared machine. Each row adds to the one above. With 80 tablets, the p99 is the slowest one.

| | Over the link, p99 s: 400 kbit/s | 1,600 kbit/s | Bytes over the need: 400 kbit/s | 1,600 kbit/s | MB served |
|---|--:|--:|--:|--:|--:|
| Before | 85.4 | 13.8 | 1.26 | 1.10 | 1,096 |
| Goals, and only edited groups raised | 74.9 | 18.0 | 1.02 | 0.98 | 942 |
| Glimpses of later tables; a merge is no crossing | 26.0 | 6.3 | 0.95 | 0.94 | 897 |
| No second try of a busy table on the side; [changes overtake their table](urgent-first.md#the-table-that-is-downloading) | 21.4 | 6.3 | 0.94 | 0.94 | 893 |

Each row is one run. On a seed that no tuning had used (`--seed 8`), old and new side by side, the p99s went from 106.4 and 18.7 s to 23.7 and 6.5, and the bytes from 1.39 and 1.13 to 0.94 and 0.89. Four of 240 tablets were over 10 s. That build had other changes to the nodes too.

Tablets that met no drop and had no large edit took 0.94 times their need before, so that is the floor here.

## Wrong guesses

- **That goals for each group were enough.** They fixed the bytes, and left the slowest tablet at 75 s. It needed two regions, and the second one's scans began to come after a minute and three drops, with all that had been written by then.
  A [side reply](urgent-first.md) already asks for such a table, and closes on finding it large. It now keeps that table's goals.
- **That a raised group costs only its own bytes.** A table with groups at two positions must be levelled if a record has crossed, and a merge counted as a crossing. One merge in the busiest region so sent its tablets 2 MB more.
  A move within a merged group cannot concern a tablet that still has its parents, so it no longer counts.
- **That an edit says where its record is.** The simulator's do. The library's name a place only if they change it, so with a real store every receipt still raised its region. The simulator could not have shown that, and a test did.

## What is left

- **Two of 240 tablets miss the mark of 10 s** on the first seed. One's link dropped before a side reply had glimpsed its second region, which so got its goals 14 s late, and gains 2.6 s of the link each second.
  The other has five large edits, and took 0.8 MB for their groups. Those include its own values, which a real store has the node leave out and the simulator's does not. How much that is was not measured.
- **Previews** would end the first. Before an answer of over 256 kB, the node sends the goals of the later tables that it holds itself. In one run that tablet went from 21 s to none, and the p99 to 19.4 s, with 874 MB served.
  That takes a new kind of frame and a second plan of each table for every bulk tablet, which has not been played in a storm. It is `bench/experiments/preview-goals.patch`, without its generated code.
- A reply lists at most 12 kB of goals, which is 200 to 800 groups. The others get theirs from later replies.
- A new tablet's later tables are not glimpsed. They come as snapshots, which hardly grow.
- A trim by hand removes the snapshots that goals lead from. So does a pause of 20 s for a snapshot of up to 64 kB, or of ten minutes for a larger one, if the group has been compacted since. That group then goes to its head.
- If records change groups, a late receipt still levels the whole table, once.
- Goals last for one call of `Sync`. The next has to be fresh.
