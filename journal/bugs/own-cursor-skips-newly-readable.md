# A reader's own cursor does not notice wider scopes

**Found by** the model that fixed [the same for consumers](widened-consumer-skips-changes.md).

**How it shows.** A program keeps a cursor, and gets a token that reads more. The feed goes on without the new tables' earlier changes, so a mirror lacks them until it starts afresh.

**Cause.** The cursor does not say under which scopes it was made.

**Fix.** From format 6, a cursor ends with the read scopes of the token that got it, unless those hide nothing within its filter. A read with other scopes has the consumers' check: it is `impossible` if they add a table that exists. `force=1`, or `office feed --force`, reads on. The connector lists the requests afresh, as for an expired cursor, and so finds those of a region that it has gained.

**Not taken.** A second reader suggested a hash of the scopes, and only in a cursor that has passed a withheld change. A hash also refuses narrowed scopes, and a role for a region that is still empty, so it is used only for lists above 1 KiB, which a URL might not hold. And the cursor `now` has passed every change without reading one.

**Cost.** A cursor grows by its scopes. A change of scopes costs one list of tables, and stops the reader even if the new table had no change before the cursor. With a list above 1 KiB, any change stops it. A cursor that was made before every node had this release names no scopes, so its first read is unchecked. A connector of 0.5.0 whose token gains a region stops until it is upgraded.

**Test.** `TestReview/widened_cursors`.
