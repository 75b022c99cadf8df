# The command that `status` suggested lost an acknowledged write

**Found by** a model testing the admitted limits of replication.

**How it showed.** After a power cut two disks of five came back from one snapshot, and a third node stayed down. `status` said to run `declare-absent`, with no word of a risk. The write that only the absent node still had was lost.

**Cause.** The declaration lets unverified disks witness for each other, which is safe with at most one old disk. Nothing checked that, or asked.

**Fix.** A node now tells that its folder was put back from a copy of its files: the Raft log's folder has another time of birth than `origin.json` notes, or its newest file was born after its last write. It says so in its answers until it is verified. Where two disks are known copies, a declaration has no effect, the command is refused, and `status` names them. Otherwise `status` names the risk, and the command needs `--no-disk-was-restored`.

This only narrows when the model's `ANY_WITNESS` rule applies, so the model is unchanged.

**Why no more is possible.** Two volumes that are rolled back to a snapshot hold the very bytes that they would after a power cut at that moment. The four nodes cannot tell the two apart, so any rule that goes on after the power cut loses the write after the rollback. Waiting is the default, and only the operator's false statement loses it.

**Cost.** Scripts need the flag. If two nodes' folders are moved by copying while a third is down, they wait for it or for `trust-disk`. Formats: `origin.json`, and one more flag at the end of an inquiry's reply.

**Test.** `TestADeclarationDoesNotLetTwoCopiesWitnessForEachOther`, `TestAFolderThatWasPutBackFromACopyShowsIt` and `TestNoNodeIsDeclaredAbsentWhileTwoDisksAreCopies`.
