# An independent check of 0.5.0

The project's checker was written beside the code, and may share its blind spots. So a model that wrote none of the code listed the promises from the brief and the manual, and checked real clients' records against them.
Its load program and checker are not in this repository. They use only the binary, the public library and the JSON interface.

## Method

Each run has real server processes in three sites: six nodes with three copies, or seven with five. Twelve tablets are processes on the library, half of them under `Live`, on links that are cut at any byte. About 20 office programs write, read, import, export and follow the feed.
For 50 s, nodes are killed, paused, isolated, drained or wiped, whole sites are killed or cut off, and tablets are killed. Groups are split, merged and trimmed. Faults are drawn at random, with no seed, so every run keeps its record.

Four of the tablets append unique tags to plain records and, as requests, to rows of PostgreSQL 15. The function refuses a tenth, and notes each call that it keeps. Another program edits and reassigns the rows. About every three seconds PostgreSQL, one of two connectors, or one of these tablets is killed.

A continuous backup adds a point every three seconds. At the end all nodes are killed, and the chain is restored by the manual's steps: in one run its latest point, and in the other one from amid the faults.
The four tablets work on through the restore, `resync`, their release, and the loss of another node and site.

One consumer's feed is the claimed history. Each write must explain its part of it, each change must have exactly one request, and each read must be a state of it that is fresh enough. No known bug is excused.

## Promises and counts

These are from the two runs on 4f616b3a, in which none failed. They had 9 losses of a site, 23 other faults of nodes and links, 14 kills of PostgreSQL and 31 of a connector. The restores lost 1,005 saved calls, and the tablets brought back each one.

| Promise | Checks |
|---|---|
| P1 and P2: saved, once, on every node | 10,482 |
| P3: one order, and no copy goes back | 232,217 |
| P4 and P6: equal and fresh | 113,994 |
| P5: whole groups | 12,107 |
| P7: nothing vanishes | 171,859 |
| Calls, conflicts and moves | 22,986 |
| The office's reads, feeds, resolutions, imports and exports | 100,732 |
| Files, rules, revocation and a lost scope (P8) | 420 |
| Needs, authors, progress, and no repair or crash | 183,116 |
| A request applies once, whole, in order, under its author | 17,815 |
| A refused request is undone, and is one problem | 732 |
| Reads count a request once throughout | 135,276 |
| Nodes and tablets have PostgreSQL's rows, and end equal | 37,996 |
| A restore point is recent, whole and of one moment, with each record in one region | 1,664 |
| A restore drops, doubles and reorders no tablet's work | 3,885 |
| The restore's steps succeed; files and revocations survive | 59 |

## Every run

| Commit | Runs | Result |
|---|---|---|
| 6270817a | One, without sites, PostgreSQL or a restore | Held: 761,490 checks |
| 004322e7 | One, of 30 s | Failed, by the first three mistakes below |
| 6a07cffb | Two | Failed, by the last two. The same records then held: 850,528 checks |
| c58e62dc | Two | Held: 673,788 checks |
| 4f616b3a | Two | Held: 1,045,340 checks |

`sim chaos --upgrade-from` 0.4.0 passed all seven seeds: 5201 on 6270817a, 22229 and 22230 on 6a07cffb, 10899 and 10900 on c58e62dc, and 3024 and 3025 on 4f616b3a.

Four mistakes were the check's own:

- Its SQL function looked for the mark of a refusal in all of `edits`, and so also found it in `seen`.
- It took the first time that `restore` prints for the point's, but that is the revocations'.
- It expected a published record to have only the listed columns. The JSON interface also shows `_grouplog_requests`, which the library hides and the manual did not name.
- It required each restored region to be a state that the feed had shown. One point fell inside a move, which the new cluster rightly finished. The rule now allows just that: the move had begun, the source lacks the record, and the target has exactly what arrived.

## Planted faults

26 faults were planted in copies of a record, one in each, and the checker named the promise for all. Earlier misses were the planter's: it changed what no promise covers, such as a call whose tablet was killed inside `Apply`, or what is listed below as not covered.

Three bugs were also planted together in a build, for two runs. Both reported a repeated request that runs again, and entries blanked in the chain.
A skipped read barrier was **missed** under the usual faults. With only partitions it was reported, but in one read of 14,085. So this is weak evidence for P6 on tablets.

## Not covered

- Power loss, faulty or old disks, clock jumps, delays between sites, separate machines, storms and overload. A run has a few thousand commits, on four shared cores.
- `recover`, buckets, backups by hand, a second restore, tablets that are not held off, and shared tablets or tablets' moves across a restore.
- A restore or failover of PostgreSQL, a paused connector, schema changes, related rows, requests other than appends, and exports of published types. A request on a reassigned row must never show twice, but need not show before it applies.
- P9, cloned stores, tablets' attachments, erasure, key rotation, the other languages' libraries, and the promises about cost.
- Whether a record that is pending or has a problem is fresh, and whether a tablet shows a record that it is moving.
- Whether a live tablet's `Apply` is right to answer "not found" for a record that it has just read.
- Upgrades, but for the project's own `sim chaos --upgrade-from`.

The README's known issues lie mostly in these gaps, so this check does not speak against them.

The shortened `docs/promises.md` was compared with that of 216ebe12, promise by promise. None was weakened.
