# Erasing a record

**Problem.** A customer asks to be forgotten. The only tool was to trim the whole cluster's log, which took every record's history, sent every tablet that was behind to snapshots, and still left the values in conflicts, requests and tablets' problems. A late edit then brought them back.
Three cases showed it: `erased-data-lingers`, `new-reader-sees-removed-fields` and `erased-phone-returns-in-request`.

An erasure may cost a reconnect nothing while there is none, may keep no cursor for a device, and may add no state to the tablet's queue.

## Where a value can live

| Place | What takes it out | When |
|---|---|---|
| The record | An ordinary delete or patch by the leader, past the rules, with no previous values | Before the command returns |
| Regions that it has left | The order lists them, from its redirects and hops. For a row of PostgreSQL, which leaves no redirect, from every shard's tombstones | Likewise |
| Conflicts, listed calls | The leader rewrites or deletes the rows | Likewise |
| Requests and their verdicts | The leader rewrites the request's JSON, and seals the verdict again without its message | Likewise |
| An import's fingerprints | The leader drops the imprint, or its columns | Likewise |
| A move or a review under way | The leader waits for it, and lets no new move begin | Likewise |
| Log pages | Each replica writes the versions again without the values | Likewise, or before that replica serves again |
| Snapshots, replaced ones too | Each replica compacts the groups that name the record, and drops the replaced ones | Likewise |
| The history's previous values, copies of moved records, reviewed items | Each replica rewrites those rows. The leader rewrites the copies that a trim has kept | Likewise |
| Models | The leader audits the newest and replaces it. Replicas code the table's log with that, and delete the others | Likewise |
| Caches of logs, records and replies | The table gets a new identity, and a reply's `Erased` a new position | Likewise |
| Receipts | They never have values | |
| Dead extents, Pebble's files and manifests | The pass that `--erase-within` already had | Within the hour |
| The Raft log | Its entries get a shorter life, and the node sees its files go | Likewise |
| Attachments, on disks and in the bucket | A short grace for those that only the record has named | Likewise |
| Staged content and partial uploads | Dropped once idle, since nothing tells whose they are | Likewise |
| `grouplog.request`, `grouplog.waiting`, the connector's memory | The connector hears by its heartbeat, starts its deciders again, and makes a pass | Seconds, plus the pass |
| A tablet's copy, staging and indexes | The delete or the patch | Its next sync |
| Its edits, bases, problems, drafts, hand-ins, shelf, requests, departed rows, files and SQLite's log | Rewritten in place at the sync's end | Likewise |
| Backups | Nothing. A restore makes the erasure again before it serves | When they expire |

## The design

**An order is a setting of the cluster.** All else is a step that brings one holder in line with the settings and can be repeated, so a crash, a new leader, a node that was down and a restore need no code of their own. Every node has the orders in memory, which gives the leader's check of an edit and the answer to a tablet without a read. And settings have a way through restores already, that of revocations.

An order is *under way* until every shard has carried it out, and no edit brings its values meanwhile. Then it gets a number, and its position in each region.

### The log

| Option | Why not |
|---|---|
| Trim the tables that held the record | The others lose their history, the feed's consumers expire, and every tablet that is behind takes the table again |
| Trim only its groups | The same for the neighbours. A page holds several groups' runs, so the bytes would stay all the same |
| Filter as the feed and the planner read | Syncs send stored bytes, undecoded. The disks would need a second mechanism |
| A key for each record, which is then destroyed | No model could code such records, and the main job lives on that |
| Rewrite the versions, and go on sending them to tablets | A part that ends before the erasure, at a closed group's end or a staged goal, would fail its digest. Tablets take some such failures for a fork |
| **Rewrite the versions, and send them only to the feed** | Chosen |

A group notes the last version that has lost a value, and offers tablets its log only from there. That is the record's last change, not the erasure. So a tablet that has the values already gets only the delete, and one that has not yet takes that group's snapshot.

### Late edits

| Option | Why not |
|---|---|
| Keep hashes of the erased values, and drop what matches | A phone number's hash is the number. And the correction that a technician has made offline is as personal as the old one |
| Bar the record or the field for good | A customer who returns could never give a number. Lifting a bar needs an order among restores, as reinstating does |
| Go by the time on the tablet's clock | It is a guess. And an edit that is made offline after the erasure still rests on the old copy |
| **Go by what the writer knew** | Chosen |

An edit already names the position at which it saw its record, which also covers a form that was left open, and libraries of 0.6.0. Creates and requests name none, so an upload says up to which number its tablet has cleared its tables. The office writes at once and on purpose. A file carries no time, so it is always late.

### Telling tablets

| Option | Why not |
|---|---|
| With each table, as successors are | Problems outlast the need of their table |
| The whole list to all | A thousand erasures are 40 kB for each of 300,000 tablets, and tell any token who has asked to be forgotten |
| A second request when the number has changed | One more request in every reconnect of such a day |
| **In the `Hello`, for the tables that the request names** | Chosen |

The tablet keeps one number, and lower ones for tables that it could not finish. It sends nothing until it has heard of an erasure, which costs it one more request once in its life.

## Measurements

`go test ./internal/server/erasures -run XXX -bench Thousand -benchtime 1x`: three nodes, one table of 100,000 records in 100 groups, all still in the log. The machine was shared, with a load of over 100 on 32 cores, so the times are upper bounds.

| A thousand erasures | Time until none can be read | A tablet that was current downloads | One that was behind | A new one |
|---|---|---|---|---|
| In one command | 3.8 s, and 5.8 s in a second run | 5.2 and 5.7 kB | 1,707 kB | 1,724 kB |
| One command each, in turn | 322 s, in one run | 5.0 kB | 1,707 kB | |

The tablet that is behind is the bad case on purpose: a tenth of the erased records had a change that it lacked, and those lay in nearly all groups, so it takes the table again. With 100 million records, a thousand erasures can touch a thousand groups.

## What went wrong on the way

- The first redaction did nothing if the log did not name the record. But a closed group's snapshot is kept for downloads that resume, and outlasts its children's log. It now drops those in any case.
- The children of a closed group share one reading of its log, through a weak pointer. Until the next collection of garbage, a snapshot could be built from that with the erased values. The random test found it in its first seeds.
- A view of a table that is older than the redaction has snapshots from before the rewritten versions, and would read a wrong record from the two. Such a view now reads no page.
- The audit log keeps only the bodies of the routes that it lists, so the first entries named no record.
- An independent tester (a model) found that a connector which had been down ran its waiting requests before it heard of the erasure, and so published the value again. It now catches up first.

## What stands in the way

- A running connector can still do that until its next heartbeat. The command should wait for each running connector to report that `grouplog.waiting` is clear.
- Each command reads the table's log and its shard's history on every replica, and for a row of PostgreSQL all requests in the cluster. Erasures that are ordered together share that. It has not been timed on a cluster of the target's size.
- A tablet could be sent the rewritten log where its part ends at a live group's head. An erased put would have to become a delete for it, since its place is gone.
- The orders are never dropped, and take about 200 bytes each of the settings' 40 MiB. Each change of one copies the list on every node.
