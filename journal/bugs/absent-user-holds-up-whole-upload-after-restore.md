# After a restore, an absent user held up other records' edits in the same upload

**Found by** the model that fixed [absent-user-blocks-region-after-restore](absent-user-blocks-region-after-restore.md), as what that fix left. It was never released.

**How it showed.** Ben's edits of two records had shared an upload. After a restore both waited for Ana, who had edited only one of the records.

**Cause.** An upload waited whole, since a call that was sent under a new number could apply twice.

**Fix.** The waiting call vacates the upload, which goes on in its turn. [The link that it leaves](second-restore-doubles-edit.md) keeps it from applying twice. Uploads are no longer set aside.

**Cost.** That of the link. It saves the request that each upload took which was set aside.

**Test.** `TestAbsentUserHoldsUpNoOtherCallOfAnUpload`.
