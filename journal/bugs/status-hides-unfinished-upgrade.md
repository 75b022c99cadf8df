# Status hides an unfinished upgrade

**Found by** a model testing upgrades.

**How it showed.** `status` gave the all-clear while the profile's first node still ran the earlier release.

**Cause.** The warning came from the node that answered, and an old node knows nothing of a new format.

**Fix.** If the answering node is older than the command, and some node is not, the command lists the older ones itself.

**Cost.** None.

**Test.** `TestStatusFromAnEarlierReleaseNamesTheNodesThatAreLeft`. It calls the new function, so it cannot run on 0.3.0; the tester's script shows the difference.
