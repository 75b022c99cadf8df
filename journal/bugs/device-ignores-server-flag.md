# `device --server` was ignored once the store had learned addresses

**Found by** a model testing the core.

**How it showed.** A tablet that had synced before went to a node that it knew, whatever `--server` named.

**Cause.** The flag replaced only the profile's addresses, and those come after the ones that a store has learned.

**Fix.** The flag sets the library's `PreferServers`, which puts them first. The learned nodes are still used when those fail.

**Cost.** None.

**Test.** `TestADeviceTriesTheNamedServerBeforeThoseThatItHasLearned`.
