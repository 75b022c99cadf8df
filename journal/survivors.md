# A cluster from the survivors

With two sites of three nodes, no tablet could sync when either was lost. The survivors had a copy of everything, and could be neither promoted nor backed up.

## A restore, and not a change of members

| Option | Result |
|---|---|
| Rewrite each Raft group's members on disk | Not built. It moves no bytes, but adds a second way to found a cluster, has no way back, and leaves access to be carried anew |
| A backup without a quorum, then `restore` | It is two commands, with identities to copy and folders to empty between them |
| That, with the survivors handed their identities | Chosen. They start again by themselves as founders, and keep their old data until the cluster is formed |

The price is that all records pass through the operator's machine, so it takes about as long as [a restore](continuous-backup.md#how-long-a-restore-takes). It was not timed apart.
Nodes keep their ids, so attachments stay where they are. That needs their copies to be spread by site: by zone alone, a test found all three in the lost one.

Each shard comes from the log that goes furthest, with entries that are not known to be committed, since the lost site may have acknowledged them.

## The survivors are no cut

Each shard's leader sends to the other site in its own time. So that site can have the end of a move without its arrival, and would lose a record that is years old.

| Option | Result |
|---|---|
| Go back to the last consistent cut | A store cannot undo entries |
| Mend it afterwards | Not built. The source's edits that are lost with their receipts are in the moved record, and would apply twice |
| With just two sites, let each step wait until the other site has the one before | Chosen. A move pays two more round trips between the sites, and nothing else does |

It gives up on a site that is 2.5 s behind, until that has caught up. For that case, and for survivors that are no site, the command follows each logged move and names the torn ones.
A review or resolution across regions also has two commits, and is neither held back nor checked.

## Stopping the lost site

A tablet's request has its epoch. But to stop on that alone would let any tablet stop a cluster, if only by having followed a rehearsal. So it needs a proof, and tablets of earlier releases must carry it.
They all send back the 64-bit sum of the addresses. The new cluster puts a 44-bit MAC there, keyed by the hash of the operator credential. That leaves 20 bits for the addresses: one change in a million goes unnoticed until the next.

Between nodes, the TLS application protocol does it. Each node also offers "my epoch has ended", which only a successor accepts.

The routes need no quorum, so a node cannot know that an operator credential is still good. They take the CA's signature too.

## Why it is not in the product

It is kept as [a patch](../bench/experiments/survivors.patch). Someone who had not written it found these on the real programs within ten minutes. The patch has a script for each, which passes with its trigger left out.

| What happens | Cause |
|---|---|
| If every survivor has restarted since the quorum went, the new cluster has no settings, and a new token key. The command succeeds, and the old meta shard is deleted | `isolate` takes the mirror's settings, which a restarted node refills only through a barrier |
| A restart does not call it off once the shards are fetched. A cluster that has its quorum back is then stopped, and loses acknowledged writes | The handover does not check that the node is still isolated |
| A survivor that restarts during the handover stops for good, and tells the operator to empty its folder | `checkPeersEpoch` ends members of the successor too |
| The lost site, if it is cut off only from tablets, deletes the new cluster's attachments from a bucket after their grace | Both use one prefix |
| Another operator's revocation is undone if the survivor lagged | It does not read the continuous backup |
| If a survivor dies during the handover, the command refuses the others | The members are fixed |
| With a survivor from an old disk, it says that no write is missing | `hadEveryCommit` counts names, not confirmed disks |
