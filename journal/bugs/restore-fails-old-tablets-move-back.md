# An upgraded app could not send a move back that 0.1.0 had sealed

**Found by** a model testing the upgrade. The fix of `batch-create-doubles-moved-record` caused it. No release has it.

**How it showed.** A 0.1.0 tablet moved a record south and back, and patched it. Its app was upgraded, and an earlier backup restored. The move back met `moved`, the later edits were `aborted`, and the record stayed in the south. A sync that had failed offline before the upgrade did the same with no restore.

**Cause.** A converted store sends the uploads that 0.1.0 has sealed by version 2, and only a put by version 1 could replace a redirect.

**Fix.** `Upload.Copies` also lists the puts of an upload that is marked `first_version`. They pass the same checks as by version 1, which gives no client a right that `/v1/sync` does not.

**Not covered.** The libraries of 0.2.0 and 0.3.0 do not mark such uploads, so theirs cannot be told from a program's create-if-absent. That move back is still a problem on the tablet, with its values.

**Cost.** None.

**Test.** `TestARedirectLeadsToItsOwnRecord`, "and an upload that was sealed for it". The tester's two scripts with the real 0.1.0 pass.
