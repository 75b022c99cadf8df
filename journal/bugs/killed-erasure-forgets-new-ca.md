# A tablet that was killed during its erasure lost the CAs that it had learned

**Found by** a model, as what [the first fix](erased-tablet-forgets-new-ca.md) had left.

**How it showed.** By the code: reinstated after a rotation of the CA, the tablet would fail every sync on an unknown authority.

**Cause.** Between the old store's deletion and a write to the new one, only memory held the CAs and addresses. That write was not synced either.

**Fix.** They go to the file `STORE-reach` before anything is deleted. The next opening commits them and deletes the file. If the disk is too full for it, it is written after the deletion.

**Cost.** The file is not encrypted. It holds public certificates and addresses, for a moment unless the app is killed.

**Test.** `TestAnAppThatDiesRightAfterAnErasureStillKnowsTheCAs`, which fails without the fix.
