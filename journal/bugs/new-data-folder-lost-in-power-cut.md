# An early power cut takes a new data folder

**Found by** a model that checked a record of requests against the promises, under power cuts.

**How it showed.** Three new nodes acknowledged a write, lost power, and came back with empty disks. It took a file system that keeps no more than POSIX promises.

**Cause.** A node made its data folder, and never synced the folder above.

**Fix.** Every folder that the server or a command makes is synced into its parent: the data folder, the cluster's state, a backup's folders and an import's checkpoint.

**Cost.** One sync for each new folder.

**Test.** `TestTheServerMakesFoldersDurably` forbids `os.MkdirAll` in the server, and fails without the fix. It reads the source, and cuts no power; the tester's script, which does, passes.
