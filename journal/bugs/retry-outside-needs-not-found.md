# `device resolve --retry` said "not found" of a record that exists

**Found by** a model testing the tablet's command line.

**How it showed.** The needs had changed since a patch failed. `--retry` and `--restore` answered only "not found", and the problem stayed.

**Cause.** The library refuses to patch a record that the app cannot read, and the command passed that on bare.

**Fix.** The message says that this tablet lacks the record, and how to get it.

**Rejected.** Queueing the patch anyway. It could not say what its writer saw, and would overwrite the value that had made it fail.

**Cost.** None.

**Test.** `TestARetryOutsideTheNeedsSaysWhatToDo`.
