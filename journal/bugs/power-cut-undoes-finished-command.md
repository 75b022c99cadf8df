# A power cut undid a finished command

**Found by** a model testing power cuts in release 0.3.0.

**How it showed.** `ca.pem` was empty or old, an export was the earlier one, and a rejects file was gone.

**Cause.** `ca.pem` was written in place, and the others were renamed without a sync of their folder.

**Fix.** All are synced and renamed, and then their folder is synced. So are the folders of a new log, of a new backup and of a new cluster's keys.

**Cost.** A few more fsyncs for each command.

**Tests.** None in the project, whose disks in memory do not reach these files. The tester's script, which cuts the power of a FUSE disk, failed before and passes now.
