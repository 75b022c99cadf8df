# A consumer whose scopes were widened skipped changes in silence

**Found by** a model that read the manual's caveats as bugs.

**How it showed.** A consumer's device gained a table, or lost a role and got it back. Its feed then ended without that table's changes, which the cursor had passed, and nothing said so.

**Cause.** The token filters the feed, and the cursor passes what it hides.

**Fix.** A consumer already kept its device's last scopes. A read with other scopes is now `impossible` if they add a table that exists within its filter. Setting its `cursor` or its `device` ends that. A commit is never refused, and no longer takes on new scopes.

**Not taken.** `cursor_expired`: programs answer that by starting afresh, which would drop the changes of the tables that they could always read. Moving the cursor back: those tables' changes would come twice.

**Cost.** Such a consumer stops until someone sets it, even if the table had no change meanwhile. Its hold keeps the log. A change of scopes costs one list of tables. A node of 0.5.0 still takes the new scopes unchecked.

**The same** for a reader's own cursor [was fixed later](own-cursor-skips-newly-readable.md).

**Test.** `TestReview/widened_consumers`.
