# A reader with over 1 KiB of scopes is stopped when it loses one

**Found by** an independent tester (a model). [Another fix](own-cursor-skips-newly-readable.md) has caused it.

**How it shows.** A token for 71 regions is issued again with 70. The feed refuses its cursor until it is given `force=1`. The refusal named a table that both tokens read, and advised to start afresh.

**Cause.** A cursor carries only a hash of a long list, so that it fits a URL. That cannot tell a loss from a gain.

**Narrowed.** The refusal and the manual now say so. `TestReview/widened_cursors` checks the words, and fails without the change.

**Open.** Letting such a reader pass would hide skipped changes again, which is worse. Left to try: a short hash of each scope, or lists that the cluster keeps by their hash. Both change a format.
