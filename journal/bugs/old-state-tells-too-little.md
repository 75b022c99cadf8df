# What earlier releases stored tells too little

**Found by** the models that made these fixes, each as what its fix had left. A second reader gave them a row. They are open, and no script shows them.

| What was stored before the upgrade | What can follow | Entry |
|---|---|---|
| A put behind an edit that was withdrawn on 0.3.0, with a sync since | It lacks that edit's fields, with no problem | [upgrade-after-cut-sync-undoes-rivals-edit](upgrade-after-cut-sync-undoes-rivals-edit.md) |
| Failed calls that 0.3.0 queued again for an erase | They are sent if the order is withdrawn | [reinstate-applies-failed-edits](reinstate-applies-failed-edits.md) |
| A saved call of which 0.3.0 purged a part | A restore applies the rest | [restore-applies-half-a-call](restore-applies-half-a-call.md) |
| A restored copy that 0.3.0 took | Another user's lost add is listed, but not shown in its record | [shared-tablet-hides-lost-edits-after-restore](shared-tablet-hides-lost-edits-after-restore.md) |
| A feed cursor from before 0.6.0 | Its first read did not notice wider scopes. Now it is refused until given `force=1`, unless it is of one table | [own-cursor-skips-newly-readable](own-cursor-skips-newly-readable.md) |

**Cause.** The stored state is the same as that of sound work. No fix was tried.
