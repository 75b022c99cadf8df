# A restore takes a minority of the nodes' files as complete

**Found by** a model testing the operator's tools.

**How it showed.** A revoked device got back in through two nodes' files of a cluster that had grown to five, through those of two nodes that had been replaced, and through one node's folder and its copy.

**Cause.** The majority was that of the backup's view, and paths were counted, not nodes.

**Fix.** `access.json` names its node and the meta shard's holders, and is rewritten when those change. A restore counts distinct holders of the latest view that it is given, in each epoch apart, and during a move wants a majority of the target too. A later view would have been committed by a majority of that one, so one of the files would have it.
Files of 0.3.0 name no node. They count only beyond the nodes that may have had no vote, including those that the log adds, and copies are told by the time in them. `audit.log.1` is part of `audit.log`.

**Cost.** A cluster under 0.3.0 that has spare nodes, or has changed its nodes since the backup, needs more nodes' files. Two bare logs with no `access.json` still count as two nodes, since sound nodes' logs can be identical.

**Test.** `TestOnlyAMajorityOfTheLatestVotersVouchesForAccess`, which fails without the fix.
