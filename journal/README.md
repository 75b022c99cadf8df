# The journal

Each entry records one decision: the problem, the options, their measurements, and the wrong guesses. Its figures, names and paths are those of its day. [The manual](../README.md#documentation) describes the product as it is now.
Entries in *italics* describe a design that has since been replaced, wholly or in part.

Start with [models](models.md), [the store](store.md), [barriers](barrier.md) and [the codec](codec.md).

## Storing and coding

| Entry | Question |
|---|---|
| *[One packing](pack-once.md)* | Who prepares an update for its readers, and when? Models have replaced its dictionaries |
| [The store](store.md) | A row for each record, or a snapshot plus a log? |
| [Reading the store for faults](store-review.md) | What did its model test miss? |
| *[Log pages](log-pages.md)* | How can five replicas store an edit cheaply? Pages now lie in segment files |
| *[Compression](compression.md)* | How near can shared bytes come to a stream made for one tablet? Its bundles are gone |
| [The codec](codec.md) | How can one update be small without its neighbours? |
| [Models](models.md) | How is each change coded once, and when is a model trained again? |
| [Segments](segments.md) | Where do bytes lie, how is a record found, and how far is the floor? |
| [Folds, memory and disk](memory.md) | What does a storm of snapshots cost? |
| [Erasing a record](erase.md) | How does one record leave every copy, while the others keep their history? |
| [An aged cluster](aging.md) | What grows over five weeks? |
| [Cold caches](cold-caches.md) | Why is the same code twice as slow in a storm as in a loop, and what helps? |
| [The data path](data-path.md) | What can deciding, planning and a bulk load do without, and what does a filter of keys cost? |
| [Work that grows with the data](growing-work.md) | Why did a write cost three times as much at full scale? |
| [The store in a storm and in a day](store-cpu.md) | What CPU was left to take in the store and in replication, and why is a write not half as dear? |
| [Release 0.5.0 in figures](release-figures.md) | How does it compare with 0.4.0 and PostgreSQL, and which targets does it miss? |
| [Cold reads](cold-reads.md) | What does a reconnect cost when the data outgrows the caches? |

## Deciding edits

| Entry | Question |
|---|---|
| [One beat](one-beat.md) | How long does a busy node gather work, and what waits for that? |
| [The floor](floor.md) | How do revisions rise across shards, with no round trip in a write? |
| [Calls and moves](calls-and-moves.md) | What is atomic, and who carries out a move? |
| [Reviews in several regions](reviews-in-several-regions.md) | How does a listed call apply whole across shards? |
| [What the server tells a queue](moved-calls.md) | Which uploads does a download hold, who keeps the order on a moved record, and where does a stranded call end? |
| [One id for a failed call](call-ids.md) | How is a call listed once, whichever way it reaches the office? |
| [One id for a call's life](call-ids-for-life.md) | How does a failed add count once, whoever makes it again? |
| [Which record an edit is for](record-identity.md) | How is a record told from a later one with its id? |
| [Code for old programs](old-programs.md) | What can go, and what does old data still need? |
| [The manual's caveats](caveats.md) | Which warnings were bugs, and which can no design remove? |
| [Narrowed promises](promises-reviewed.md) | Which of the promises that 0.5.0 narrowed or cut are back, and why not the rest? |
| [Rules](rules.md) | How can the leader check every change cheaply? |
| *[Lookups](lookups.md)*, *[the write path](ceiling.md)* | What limits one region's writes? The leader's cache of all records is gone |
| [Boundaries](layout.md) | Where should groups be cut, given a small sample of needs? |
| [Regrouping](regrouping.md) | How are needs gathered, and groups changed, without slowing syncs? |

## Replication

| Entry | Question |
|---|---|
| [Barriers](barrier.md) | A quorum read, or Raft's ReadIndex? |
| *[Replication's CPU](replication-cpu.md)* | Where does it go? Entries now go to every follower at once |
| [Old disks](old-disks.md) | How does a node find out that it has lost what it acknowledged? |
| [A model and an explorer](checking-replication.md) | How are the rules that go beyond Raft checked? |
| [Sites](sites.md) | Where do copies, leaders and rebuilds go among data centres? |
| [Health](health.md) | When is a node or a link too slow to keep? |

## The cluster

| Entry | Question |
|---|---|
| [The cluster's state](cluster-state.md) | How does every node learn of a revocation within five seconds? |
| [Placement](placement.md) | Who moves replicas, and by what load? |
| [Usual leaders](usual-leaders.md) | How does a tablet find its leader after hours away? |
| [Steady leaders](steady-leaders.md) | Why did overload move leaders and cause elections? |
| [Can Raft go first?](raft-goes-first.md) | What does a commit wait for on a saturated node? |
| *[One slow machine](slow-machine.md)* | What work can leave it? Reads no longer do |
| [Large clusters](large-clusters.md) | What is uneven on many nodes? |
| [Access](access.md) | How do users differ from devices, and what survives a restore? |
| [Backup](backup.md) | How is a consistent copy taken, and how do tablets return to it? |
| [Continuous backups](continuous-backup.md) | What is an increment, and how is it cut with nothing waiting? |
| [One history in each chain](one-history-per-chain.md) | How does a backup notice a rollback or a fork? |
| [Survivors](survivors.md) | How does one of two sites go on, and the other stop? |
| [Takeover](takeover.md) | When does a restore stop the old cluster? |
| [Edits in a mended record](mended-edits.md) | How is an offered edit recognised whose receipt is lost? |
| [Recorded recoveries](recorded-recoveries.md) | What does an independent checker find when moves are torn? |
| [Operators' own names](operators-sign-in.md) | What proves who an operator is, and what may a viewer do? |
| [An idle node](idle.md) | Why does doing nothing cost CPU? |
| [Operating](operator.md) | How are upgrades, full disks, cloned nodes and load balancers handled? |
| [One list of warnings](one-list-of-warnings.md) | Why did the console keep showing green while syncs failed? |
| [The console](console.md) | How can it tell of one device, or of 300,000 groups, without slowing syncs? |

## Serving a storm

| Entry | Question |
|---|---|
| [Transport](transport.md) | TCP and TLS, or QUIC? |
| [A reconnect's CPU](reconnect-cpu.md) | Where does it go? |
| [Cores](cores.md) | Why does a light load run on fewer? |
| [A request's cost](request-cost.md) | What is left outside the store, and what does a tablet wait for? |
| [Runtime tuning](runtime-tuning.md) | Which overrides of Go's runtime pay under load? |
| [Overload](overload.md) | Who is let in when there is no CPU for all? |
| [Priority](priority.md) | How does bulk work give way, in a runtime that has no priorities? |
| [Charging a request](charging.md) | How is a small request kept from filling the disk or the memory? |
| [Connected tablets](live.md) | How does a change reach a crowd for one write each? |
| [Moving live tablets](referrals.md) | How do they leave a full, stopping or silent node without a herd? |
| [Busy regions](busy-regions.md) | What do their readers cost, and can their reconnects spread? |
| [Less work in a storm](storm-cpu.md) | What did live passes and streams between nodes cost, and what bounds a hot region? |
| [More live tablets than open files](socket-workers.md) | Why do child processes hold the sockets, and not relays, and what does that cost? |
| [What a connection costs](connection-cost.md) | How much of a storm is handshakes, stacks and packets, and what could be saved? |
| [Urgent work before bulk](urgent-first.md) | How do an edit and a new order overtake a long download? |
| *[A head start](head-start.md)* | Should the download begin during the upload? It was removed |

## The tablet

| Entry | Question |
|---|---|
| *[Engine, store and overlay](tablet.md)* | How is the library built? The next entry changes its queue |
| *[The queue](tablet-queue.md)* | What does a tablet keep of its edits? |
| [Redesigning the queue](queue-redesign.md) | How does an edit survive the failure of an earlier one, and what does a download hold? |
| [Open forms](open-forms.md) | Which version of a record was an edit made from, if the app does not say? |
| [Long queues](long-queues.md) | How do 450 edits go in one request, in order, without a drop repeating them all? |
| *[Outlines](outlines.md)* | What must a saved edit keep, if an earlier one can fail after a restore? The next entry takes most of it away |
| [Parking after a restore](park-after-restore.md) | Which calls can be made again by themselves, and what code does refusing the rest save? |
| [Showing waiting edits](waiting-edits.md) | On which record does an edit without a receipt show, and does the copy hold it already? |
| [Goals](goals.md) | How does a sync end while its table grows faster than its link? |
| [Thinned snapshots](thinned-snapshots.md) | How do syncs that are all cut short complete, if the log is trimmed between them? |
| [Room on a full disk](room-on-a-full-disk.md) | How does a tablet send its edits and drop a need when no space is left? |
| [Silent links](silent-links.md) | How is a dead connection told from a slow one? |
| [A tablet at real size](tablet-size.md) | How does a sync cost only what has changed? |
| [Every call of the library, at size](tablet-calls.md) | Why did queries miss their indexes, and where does a tablet's CPU go? |
| [Indexes and search on the tablet](local-search.md) | How is an index built while edits go on, and why not FTS5? |
| [Bindings](bindings.md) | What crosses from Go to other languages, and on which thread? |
| [Attachments](attachments.md) | Where do a photo's bytes go? |
| [Reassigned copies](reassigned-copies.md) | Who may read a photo that was copied from a table its writer has lost? |

## The office

| Entry | Question |
|---|---|
| [The JSON interface](office.md) | What is a feed's cursor, and what may a writer learn? |
| [The feed](feed.md) | What makes it late, and where do previous values come from? |
| [Import](import.md) | Which row of an id wins, and how are unsorted files loaded? |
| [Importing again](import-again.md) | How is a changed file told from a changed record? |
| [Bulk speed](bulk-speed.md) | What bounds an export, the feed and an import, and why is a backup compressed? |
| [Exports that a spreadsheet has saved](resaved-exports.md) | How is a clerk's edit told from a spreadsheet's rewrite? |
| [Who reads a shared tablet](who-reads.md) | How does a tablet keep one user's tables from the next while it is offline? |
| [Renamed users](renamed-users.md) | How do revocations and unsent edits follow a user whose name changes? |
| [Rows from PostgreSQL](postgres-rows.md) | What is the replication stream for, how is an old connector shut out, and how is a restore noticed? |
| [Rows through a migration](postgres-schema.md) | What does the connector do with a type that it cannot read, and how does it notice that records have changed? |
| [Bulk beside dispatches](postgres-bulk.md) | How does a dispatch overtake a large transaction, what bounds a first copy, and what does a changed configuration or a failover cost? |
| [Requests to PostgreSQL](postgres-requests.md) | How does an edit become a request, and how does a tablet know that a row includes it? |
| [One outcome for each request](postgres-outcomes.md) | What does the connector do with requests that PostgreSQL has forgotten? |
| [Requests side by side](postgres-parallel.md) | How do concurrent requests get an order that can be recorded, and which goes next? |
| [Requests through a migration](postgres-migrations.md) | When does a request need a new session, which errors wait, and how does the office run one again? |
| [Access after a restore](access-after-a-restore.md) | How are revocations ordered without a clock? |
| [The browser](browser.md) | What does the library need of a browser, and what made it slow there? |
| [One store has one sign-in](one-sign-in.md) | How does a tab that thaws learn who is signed in? |

## Checking and measuring

| Entry | Question |
|---|---|
| [The checker](checker.md) | How are the promises checked, and what has that found? |
| [Stories with forms](stories-with-forms.md) | Why did the stories miss that a saved form destroyed work, and what do they demand now? |
| [An independent check of 0.5.0](independent-check.md) | Do the promises hold for a checker that was not written beside the code? |
| [The recorded load on 0.7.0](record-0.7.0.md) | Does an independent record of clients under faults keep every promise, with open forms and parked calls? |
| [One failed run with continuous backups](failed-continuous-run.md) | What was played to repeat it, and what is its likely cause? |
| [The last runs of 0.6.0](last-runs-0.6.0.md) | What was played after the last fixes, and what did it find? |
| [The cases on 0.7.0](cases-on-0.7.0.md) | Which of the independent testers' cases no longer pass, and why? |
| [Planted bugs](planted-bugs.md) | Which of the checker's own tests passed by luck, and which of its rules were too wide? |
| [Stories](stories.md) | How is the tablet library checked against its manual, and what has that found? |
| [Changed tests](changed-tests.md) | Is each test that a fix changed as strict as it was? |
| [A second reading](second-reading.md) | Which later changes of tests were looser, and which open bugs have no fix? |
| [The changed tests of 0.7.0](changed-tests-0.7.0.md) | Which changes of that release were looser, and what did one of them hide? |
| [A cluster in one process](cluster-in-one-process.md) | What does virtual time need of the server, and what does it gain? |
| [The tests' time](test-time.md) | Why did CI take 20 minutes on a mostly idle machine? |
| [Tests that failed now and then](flaky-tests.md) | Why did they, and what makes each failure impossible? |
| [The simulator](simulator.md) | How is every tablet checked without keeping its records? |
| [Sites and live tablets](simulator-sites.md) | How is the worst minute measured, and what does the simulator itself cost? |
| [A simulator for a storm day](simulator-at-scale.md) | Why did a dark site never return, how do many machines keep in step, and what will full scale need? |
| [Where the time goes](where-the-time-goes.md) | At full size, how far is the storm day from its limit, what are the servers doing, and why are the last ones last? |
| [The worst minute](worst-minute.md) | Where is the limit when 240,000 tablets return and a site is lost? |
| [Waiting](waiting.md) | Why did tablets wait while servers idled? |
| [Shedding](shedding.md) | When does sending a tablet to another node help? |
| [Holding](holding.md) | Why does a busy node queue tablets before their handshakes, and pause its live replies? |
| [A true benchmark](true-benchmark.md) | What did the first figures leave out? |
| [The peers](peers.md) | How were PostgreSQL and NATS tuned for a fair comparison? |
| [Scale](scale.md) | Where did each limit lie on separate machines? |
| [Release 0.3.0 on separate machines](scale-0.3.0.md) | Its figures under each fault, and at ten times the size |
| [Ages](ages.md) | How does nothing expire early when every clock jumps? |
| [The figures of 0.1.0](figures-0.1.0.md) | What did the first release measure, on raw bytes? |

## Bugs

The folder [bugs](bugs) has one entry for each bug that has been fixed or attempted: who found it, how it showed, its cause, the fix and its cost, and the test. [What they cost together](cost-of-fixes.md) is measured on the main job, and [another page](losses-before-0.4.0.md) says how to look for what the early ones lost.
