# An edit that a mended record holds shows twice during the first sync after `recover`

**Found by** the model that built [mending](../mended-edits.md), and in two [recorded runs](../recorded-recoveries.md).

**How it shows.** An absent user's add is in a record that has moved and returned. The next user's sync is cut after the table has come, and the sum is too high until a sync ends.

**Cause.** Reads lay the edit on the record until `Whereabouts` has said that it is there.

**Open.** Two tries failed. Each asked for the whereabouts again after the change of epoch: until the next `Hello`, and in the first request for tables. The add still showed twice, and why was not found.
