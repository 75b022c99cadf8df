# What earlier releases stored told too little

**Found by** the models that made these fixes, each as what its fix had left.

**Cause.** The stored state is the same as that of sound work. So the conversion now treats both as unsound.

| What was stored before the upgrade | What could follow | Now | Entry |
|---|---|---|---|
| A put behind an edit that was withdrawn on 0.3.0, with a sync since | It lacked that edit's fields, with no problem | The fields that it will not set are a `kept_server` problem, if any earlier edit has left the queue | [upgrade-after-cut-sync-undoes-rivals-edit](upgrade-after-cut-sync-undoes-rivals-edit.md) |
| Failed calls that 0.3.0 queued again for an erase | They were sent if the order was withdrawn | Calls of one edit are parked, if the store has ever dismissed a problem | [reinstate-applies-failed-edits](reinstate-applies-failed-edits.md) |
| A saved call of which 0.3.0 purged a part | A restore applied the rest | An upload that lacks an edit is not offered again. If a restore has lost it, it is `lost_by_restore` | [restore-applies-half-a-call](restore-applies-half-a-call.md) |
| A restored copy that 0.3.0 took | Another user's lost add was listed, but not shown in its record | The same, for other users' uploads that were still to be offered | [shared-tablet-hides-lost-edits-after-restore](shared-tablet-hides-lost-edits-after-restore.md) |
| A feed cursor from before 0.6.0 | Its first read did not notice wider scopes | It is refused until given `force=1`, unless it is of one table | [own-cursor-skips-newly-readable](own-cursor-skips-newly-readable.md) |

**Rejected.** Parking every call of such a store. A tablet that returns after weeks would send none of its work, and nearly all of that is sound.

**Cost.** Needless problems, on a tablet that is upgraded from 0.3.0 with work waiting.

**What cannot be fixed.** A store that 0.4.0 to 0.6.0 has converted no longer says which edits are of 0.3.0. A refusal would have to park every tablet's waiting work. The same holds for [a delete of a hidden record](old-delete-destroys-hidden-record.md).

**Test.** `TestWhat030HasKeptTooLittleOfIsListedOrParked`.

**That limit is confirmed by a second reader (a model),** from this argument. A converted store is like any other, so a refusal would have to cover them all.
