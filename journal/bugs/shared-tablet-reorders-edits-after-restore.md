# After a restore, two users' edits applied in reverse

**Found by** a model testing backup and restore.

**How it showed.** Ana and then Ben edited the same records on one tablet. After a restore Ben synced first, and her older edits ended on top of his.

**Cause.** The order of uploads to offer again took only the signed-in user's into account, and calls with a receipt held up no other.

**Fix.** Once [probes](shared-tablet-hides-lost-edits-after-restore.md) have found the lost uploads, `behindLost` holds back each sealed upload that shares a record with an earlier one of another chain. New calls wait as they do behind any unanswered call.
Uploads were numbered in the order of their dependence, so waiting by number cannot deadlock.

**Cost.** `Sync` returns `ErrEditsWait` while an upload is held back. At first that [held up its whole chain](absent-user-blocks-region-after-restore.md). Users who took turns on a record must sync in as many turns.

**Tests.** `TestUsersEditsKeepTheirOrderAfterARestore`, `TestEditBehindALostCreateThatFailsIsAProblem`.
