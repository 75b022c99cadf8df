# Deleted ids stayed in the database's manifest

**Found by** a model testing the store.

**How it showed.** After 200,000 records had been deleted and nine erasures had run, a few of their ids were still in `store/MANIFEST-000006`.

**Cause.** Pebble's manifest has the first and last key of every file since it began, and a row of places has an id in its key. Pebble began a new manifest only at 128 MiB or at a start, and kept the one before.

**Fix.** With `MaxManifestFileSize` at 1, Pebble begins a new manifest whenever as many files have come and gone as there are. An erasure rewrites every file, so that happens in each, and it ends by deleting the older manifests. One erasure takes a key out of the files, and the next out of the manifest. Three run in each `--erase-within`. Existing stores are mended the same way.

**Cost.** A few more syncs for each flush of a small store. A large one rarely begins a manifest. Not timed.

**Test.** `TestErasureLeavesNoDeletedKeyInAManifest`.
