# Code for old programs

**Problem.** Protocol version 1, its two-step moves and three upgrade gates lay in the write path, which every fix had to edit. They guessed what a writer had seen from its cursors and the leader's memory, and three known issues were guesses that no further case could mend. Old *programs* may be refused, but old *data* must open whole, and some of that code served both.

**Result.** Source without tests fell by 1,357 lines for version 1, and 317 for the gates. `route.Commit` is now a list of steps.

| Lines of Go, without tests | `client` | `internal/tablet` | Both |
|---|--:|--:|--:|
| Release 0.4.0 | 2,132 | 16,926 | 19,058 |
| Without version 1 (b02c26a6) | 2,132 | 16,878 | 19,010 |
| At the end of this work (27bc892e), with a fix of attachments that came between | 2,163 | 17,114 | 19,277 |

## A tablet of 0.1.0

It takes a bare 404 for a passing fault, so `/v1/sync` stays and answers `upgrade_required`. With the real program, the sync ends at once with that message, and the queue is whole.

**A wrong guess:** that its queue would then be unsent, and convert cleanly. It seals its uploads as soon as it has a connection, so every tablet that has been refused once holds sealed uploads, and cannot know whether they were saved. Those are the usual case.

| What it has sealed | Options | Chosen |
|---|---|---|
| A put or delete that does not say what it saw | Applying it overwrites in silence. A rejection stays on the tablet, unseen by the office. Refusing them all would fail plain creates too | A stored receipt answers first. A create applies. Anything else that would change a record is the conflict `changed` or `deleted`, which both sides list with its values |
| A move's put, unanswered | At first it was sent as it was. It made a copy, the delete was rejected, and each such move left two records. The server cannot refuse the put, which has the bytes of a create | The conversion takes it out of its upload, with the record's later edits, and queues a real move. If the put had been saved, the move is `id_taken`, and those edits are listed though they applied |
| A move's delete, after a saved put | Sending it as a plain delete would leave no redirect, give the delete a higher revision than the put, so that mirrors drop the record, and lose it if someone had removed the copy as a spare | Rejected as `impossible`. The record is in both regions, and the problem says so |

A put that follows its own create in one sealed upload also becomes a conflict. Telling it apart would take state in the leader for old programs alone.

**A lead:** a queued move and delete might remove another record with that id in the target. Under 0.4.0 the sealed put failed and the sealed delete went on, by reading; it was not run. Now the delete depends on the move, and is aborted with it. `TestATabletOfTheFirstReleaseKeepsItsQueueUntilItsAppIsUpgraded` has the real 0.1.0 do this to a record that is identical to its own.

**Another wrong guess:** that `Location.hash` served only two-step moves. The office's resolutions use it, which only a test showed. Removing the dead fields from the `.proto` file let the compiler check the rest.

## Nodes before 0.4.0

They are refused at the handshake whatever the cluster's format is, and the log names them. One gate is left, `Cluster.AtLeast`.

- A cluster that comes from an older release with all nodes stopped has its old format for a moment, or for as long as a node stays away. New deletes are noted from the first start, so `HasOldDeletes` is true of such a format too, and imports wait. A cluster from 0.4.0 does not get the flag.
- Someone who rolls from 0.3.0 by mistake has two groups that do not talk. Each shard serves from the side with its majority, and nodes only ever change sides in one direction. `TestNodesBeforeTheLastReleaseAreRefusedFromTheStart` does so.
- A backup's format now follows the cluster's, so that 0.4.0 refuses rows that it would misread. A restore refuses nodes that are older than its backup.

Four things looked like code for old nodes, and stay:

| What | Why |
|---|---|
| The 5 that is added to each ETag | It counted dictionaries. Without it, a reply that was cached from a 0.4.0 node would pass for current exactly five versions later |
| `Submission.second_version`, an empty `holdings`, `Encoding.appends` | A node of 0.4.0 takes their absence for version 1, or overwrites unguarded |
| `noteEarlierReleases` | A 0.4.0 node reports a half-done upgrade as complete |
| `Shard.Upgraded` | A shard of 0.1.0 keeps its stored form until its first new entry |

The planner's model test no longer writes logs of store format 1, since nothing can. Only the stored data of 0.1.0 in `internal/lab/upgrade` tests reading them.

## Capabilities

Releases 0.2.0 to 0.4.0 send the same requests, so a server cannot refuse one of them alone. That is why [a bug of 0.3.0's library](bugs/old-tablet-resends-failed-call-after-reinstate.md) has no fix on the server. Requests now carry a number, which reaches the leader with each upload.

## Nodes of 0.4.0

0.6.0 refuses them at the handshake, so what served them alone is gone: revisions that were positions, with the floor that each delete raised; `Submission.second_version` and `holdings`; a check in `init`; and the tablet's five branches for a cluster without a capability.

- One check replaces those five: the library refuses a `Hello` without a capability, and keeps its edits. A tablet no longer spends its first request to an unknown cluster on learning that it may send calls ahead.
- A cluster that comes from 0.4.0 or earlier with all nodes stopped reserves revisions from its first write, before its format is raised. A new leader still raises the floor past its shard's last old delete, since that is stored data.
- `TestCallsKeepTheirOrderIfTheRecordMovesWithinAShortReply` lost its half with such a cluster, and `TestServersBeforeTheLastReleaseAreRefused` takes its place.
- `device revoke --before` still refuses a cluster of 0.4.0, which a new command can reach: it would report a cutoff that is not in force.

## Nodes of 0.5.0

0.7.0 refuses them at the handshake, and the 22 gates on format 6 are gone, with the two forms in which a replica could write its log.

- **A hole that each earlier removal had too.** A node of the last release talks to both its neighbours. In a cluster that had never finished its previous upgrade, it could pass the new release's entries on to a node that misreads them. So a new node refuses the last release too, until it knows that the cluster has reached that release's format. One that was stopped just before it heard of that waits until a second node is upgraded.
- **A wrong guess:** that a new node could instead raise such a cluster's format, so that the nodes in between refuse the oldest. In the test nothing was raised for two minutes, presumably because the oldest node led the meta shard, and the new one does not talk to it.
- While an upgrade from 0.5.0 with all nodes stopped waits for a node, a backup still states the old format, though it may hold rows of format 6. Only 0.5.0's own `restore` would misread that.
- A new command can still reach old nodes. `status --wait` explains what it finds, and `recover` now refuses survivors of 0.5.0 before it isolates them, whether or not it has moves to mend.
- `upgrade-refuses-waiting-condition` looked like a gate, and is not. It is about a request that 0.5.0 has stored without its author's scopes, so it shows with all nodes stopped too.
