# After a restore, `node` and `certs` commands accepted the old folder

**Found by** a model testing restores.

**How it showed.** `node add` gave the new cluster a node whose identity had the old epoch, and which never joined. `certs rotate-ca` made keys that no node loaded, and the next restore took them.

**Cause.** A restore keeps the CA, the operator credential and an address, and these commands never compared the epoch.

**Fix.** Their calls name the folder's cluster and epoch in a header, and any other cluster's node refuses them. That also ends a wait. `certs renew` and `node readdress` need no cluster, and refuse if another one answers. [A restore asks](restore-takes-ca-of-trial.md) before it takes keys that an old folder has changed.

**Cost.** Those two commands wait up to five seconds for silent nodes. Nodes of 0.3.0 ignore the header.

**Test.** `TestTheFolderOfAnEarlierEpochChangesNoNodesOrKeys`, which fails without the fix.
