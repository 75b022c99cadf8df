# A cluster from the survivors

With two sites of three nodes, no tablet could sync when either was lost. The survivors had a copy of everything, and could be neither promoted nor backed up.

## A restore, and not a change of members

| Option | Result |
|---|---|
| Rewrite each Raft group's members on disk | Not built. It moves no bytes, but adds a second way to found a cluster, has no way back, and leaves access to be carried anew |
| A backup without a quorum, then `restore` | It is two commands, with identities to copy and folders to empty between them |
| That, with each survivor restarted as an empty founder | Built, and [taken out](#what-the-first-attempt-got-wrong) |
| That, with the running node serving the founder's routes into a second folder | Chosen. Nothing else on its disk changes before the founding's own commit, and it swaps the folders at its next start |

The price is that all records pass through the operator's machine, so it takes about as long as [a restore](continuous-backup.md#how-long-a-restore-takes). It was not timed apart.
Nodes keep their ids, so attachments stay where they are. That needs their copies to be spread by site: by zone alone, a test found all three in the lost one.

Each shard comes from the log that goes furthest, with entries that are not known to be committed, since the lost site may have acknowledged them.

## The survivors are no cut

Each shard's leader sends to the other site in its own time. So that site can have the end of a move without its arrival, and would lose a record that is years old.

| Option | Result |
|---|---|
| Go back to the last consistent cut | A store cannot undo entries |
| Mend it afterwards | [Built later](bugs/recover-tears-moves.md), for the cases that waiting does not cover |
| With just two sites, let each step wait until the other site has the one before | Chosen. A move pays two more round trips between the sites, and nothing else does |

It gives up on a site that is 2.5 s behind, until that has caught up.

## Stopping the lost site

A tablet's request has its epoch. But to stop on that alone would let any tablet stop a cluster, if only by having followed a rehearsal. So it needs a proof, and tablets of earlier releases must carry it.
They all send back the 64-bit sum of the addresses. The new cluster puts a 44-bit MAC there, keyed by the hash of the operator credential. That leaves 20 bits for the addresses: one change in a million goes unnoticed until the next.

Nodes that share no epoch still finish their TLS handshake, and the certificates of a cluster of survivors name its epoch.

The routes need no quorum, so a node cannot know that an operator credential is still good. They take the CA's signature too.

## What the first attempt got wrong

A model that had not written it found seven bugs on the real programs within ten minutes, and it was taken out. Each is now a test in `cmd/grouplog/recover_faults_test.go`.

| What happened | Cause | Now |
|---|---|---|
| A restart did not call it off. A cluster that had its quorum back was stopped, and lost writes | Each survivor gave up its place for good as it was handed its identity, one after another, minutes before the founding's commit | There is only that commit. A node takes the offer only if its logs end where they were read |
| A survivor that restarted meanwhile stopped for good | The same | Only a formed cluster shows its epoch to others. A founder that has missed the commit takes that as the commit |
| If a survivor died meanwhile, the command refused the others | The same, so a second run had to resume the first | Every run before the commit starts afresh |
| Survivors that had restarted gave no settings | They came from the mirror, which needs a barrier | The meta shard is read like any other: its state, and then its log |
| With an old disk among them, it said that no write was missing | It counted names, not confirmed disks | It never says that. Counting confirmed disks was rejected: it also needs the members not to have changed unseen, and spares the office little |
| Another operator's revocation was undone | It did not read the continuous backup | It does, or refuses. It also takes from there any shard that is further on, and attachments |
| The lost site deleted the new cluster's attachments from a bucket | Both used one prefix | The new cluster copies the objects to its own, and reads the old ones until then |

Writing the test for a restart just before the commit showed one more: an old node refuses the commit in the same words as one that has taken it. So the command believes only the nodes' status.

A second tester found [three ways to undo a revocation, and two losses that it did not name](bugs/recover-overlooked-evidence.md).

## Revocations that nobody logged

A revocation from a program, or from a folder that the survivors had not heard of, was undone with only a warning.

| Option | Result |
|---|---|
| Refuse only if every survivor has restarted since it had a quorum | Rejected. One that was cut off while the others went on sees just what it would if they had died |
| Fail a folder's first withdrawal until every node has heard of that folder | Rejected. One dead machine would fail programs that work today |
| Refuse without a running continuous backup, or the files of a majority | Chosen. Without either, every `recover` needs `--accept-outdated-access`. It refuses before it copies records |

## A founder that is lost at the commit

The others waited for it until `node trust-disk`. A new log has no mark, so each founder took its own disk for a possible old copy, and two such cannot witness for each other. The commit also went to one node only, and the command waited for all.

Trusting every log that has just been bootstrapped is wrong: an image of a prepared node bootstraps again, and could make a majority with one that never started. So a founder trusts its disk only if the same process was handed the genesis, which happens before any commit.
One that restarts in between counts as rebooted. The commit now goes to every founder, and the command ends once the cluster has served for 15 s without some.
