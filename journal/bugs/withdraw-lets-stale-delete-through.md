# Withdrawing a patch let a stale delete destroy a change that nobody saw

**Found by** a model testing the tablet library.

**How it showed.** A patch and a delete waited through a download that brought a rival's value for the patched field. Once the patch was withdrawn, the delete applied with no conflict.

**Cause.** `Withdraw` gave the delete the hash of the copy if its old hash matched the overlay. The patch covered the rival's value there.

**Fix.** The replay in `sqlstore/rework.go` renews the hash only if what each removed edit had seen is what the copy holds. A withdrawn overwriting put proves nothing, so a delete after it is `changed`.

**Cost.** That last case can be a conflict with nobody.

**Test.** `TestWithdrawalShowsADeleteNoUnseenChange`.
