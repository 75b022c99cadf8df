# A put or delete destroyed a record that the tablet held but hid

**Found by** a model testing the tablet library.

**How it showed.** A group reached past the need. `Get` said `ErrNotFound` for a record in it, and a put or delete of that id replaced it with no conflict.

**Cause.** `Apply` took what the writer had seen from the copy, and not from the view that the app reads.

**Fix.** `writer.record` treats a record that the view hides as absent. A put is then a create that merges, a delete is `changed`, and the other edits get `ErrNotFound`, whatever the grouping.
Opening a 0.3.0 store takes the claims out of an unsent patch or delete that saw its record at a place outside its table's need. If the needs were narrowed after the edit was made, that gives a needless conflict; it cannot be told from the bug.

**Cost.** One query for an edit of a record outside the needs. Not timed.

**Tests.** `TestEditsClaimNothingOfAHiddenRecord`, `TestUnsentEditsOfFormat2AreMended`.
