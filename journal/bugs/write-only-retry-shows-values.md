# A write-only token read values by repeating an upload

**Found by** a model testing access control. A token patched a field with a wrong `seen`, and repeated the upload with no `types`. The second receipt held the field's former value.

**Cause.** The token's scopes are checked for the types that the client lists, and a receipt was redacted only for those that failed. A repeat is answered before its edits are checked against the list.

**Fix.** A receipt now hides every type that the repeat does not list, whether a conflict or an edit names it. A blind token's receipt is also stored redacted, since a repeat with `original_sum` may have any content,
and `changed` would have confirmed a guess. Receipts that 0.3.0 stored keep their true `changed`, which such a repeat can still fetch until the writer releases them; they give no value.

**Tried first:** asking the token's read scopes about each unlisted type. That parses the scopes for each of 50,000 edits while the shard waits, and no honest client needs it.

**Cost.** Not measured. A repeat looks through its edits' types once.

**Tests.** `TestARepeatTellsABlindTokenNoMoreThanTheFirstReceipt` and `TestATokenThatHasBecomeBlindGetsNoValueByRepeating`.
