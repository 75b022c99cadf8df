# A put loses the fields that it shared with a damaged edit

**Found by** a model testing the fixes of the tablet's file.

**How it showed.** An intact put was saved with only one of its three fields.

**Cause.** It is sent as its difference from the edits before it, and one of those had lost its content.

**Fix.** Such a put is parked, with all its fields.

**Cost.** The app must apply it again.

**Test.** `TestPutThatLeftFieldsToADamagedEditIsAProblem`. It fails without the fix.
