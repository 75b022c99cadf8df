# A shared tablet shows a moved record without an absent user's edits

**Found by** a model that played random stories on real stores.

**How it showed.** Ana's add waited on a shared tablet. The office moved the record, and Ben synced. The record showed in its new region without the add, which was only in the list of unsaved calls. It applies when Ana syncs.

**Cause.** An edit is laid over the record in its own region, and learns of a move only from its receipt, which only its author can get.

**Open.** No fix was tried. The id alone does not say that the new row is the same record, so the store would have to ask for the redirect on the absent user's behalf.

**Test.** The script `waiting-add-not-shown-after-move`, which is expected to fail.
