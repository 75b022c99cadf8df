# A reader's own cursor does not notice wider scopes

**Found by** the model that fixed [the same for consumers](widened-consumer-skips-changes.md).

**How it shows.** A program keeps a cursor, and gets a token that reads more. The feed goes on without the new tables' earlier changes, so a mirror lacks them until it starts afresh.

**Cause.** The cursor does not say under which scopes it was made.

**Open.** Nothing was built. A hash of the scopes in the cursor would also refuse narrowed ones, and a role for a region that is still empty, with no way on but to start afresh. The scopes themselves can take 32 KiB, which no URL holds.

**A safe refusal is left to try,** as a second reader found: put that hash only in a cursor that has passed a withheld change, and let a parameter accept the new scopes. Nodes of 0.5.0 must not be given such a cursor.
