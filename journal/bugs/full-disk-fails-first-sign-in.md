# On a full shared tablet, the returning user's first sync sent nothing

**Found by** an independent tester (a model). 0.5.0 has it.

**How it showed.** Something else had filled the disk. `Live` ended at once with "get a token: the device's disk is full".

**Cause.** The change of user is the run's first write. Only a durable write gives up the spare file beforehand, and any other once it has failed.

**Fix.** The sign-in is tried again after that.

**Cost.** None.

**Test.** `TestAUserSignsInOnAFullDisk`.
