# A restore forgot the operators' folders, so the next one let a revoked tablet in

**Found by** a model testing restores.

**How it showed.** After a restore and a new backup, a second operator revoked a tablet from a folder that had long been in use. The next restore did not ask for that folder.

**Cause.** A restore dropped the list of folders, although their profiles work on the new cluster.

**Fix.** It keeps the list, adds the folders that it is given, and notes it in its `access.log` for a restore of an earlier backup. Keeping only the given ones would not do, since a restore from the nodes' files needs none. A folder drops out only if a restore asks for it and goes on with `--accept-outdated-access`.

**Cost.** Without the nodes' files, a restore needs the folders of earlier epochs too. Two tests that expected it not to ask now give the folder.

**Tests.** `TestARestoreAsksForEachFolderThatHasManagedAccess` and `TestARestoreFromNodesFilesForgetsNoFolder`, which fail without the fix.
