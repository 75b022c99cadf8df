# Correcting one's own refused edit met a conflict with nobody

**Found by** a model testing the tablet library.

**How it showed.** Offline, a field got a value that a rule refuses, and was corrected. Under the policy `server` the correction lost as `kept_server`.

**Cause.** The correction claimed to have seen the refused value. The store restates unsent edits when one fails, but these two shared an upload.

**Fix.** While it decides an upload, the server remembers what its failed patches had seen, for fields and the place, and accepts that in place of their values (`record.FailedPatches`, `decide/corrections.go`). A later entry works that out again from the receipt so far. The rarer claims wait on the tablet for the earlier call's receipt (`device/claims.go`): a delete after any edit, and a patch after an add or an append to its field, or after an overwriting put.

**Rejected.** Waiting in every case would cost a request for each save of a form, or each new position of a vehicle.

**Cost.** One round trip for each of those rarer claims. A leader of 0.3.0 still gives the false conflict between two patches.

**Tests.** `TestNobodyConflictsWithTheirOwnFailedEdit`, which also checks that a rival's change is still a conflict, and `TestAFailedPatchIsRememberedAcrossEntries`.
