# The stories' model had been fitted to the library

**Fixed** in the model. Six of its scripts became open bugs. **Found by** a model that reviewed the tests of 0.5.0.

**How it showed.** An open bug's script passed once the model had changed, with no change of the library for it.

**Cause.** 4f616b3a gave the model six allowances, each of which accepted a second outcome where the library disagreed with it.

**Fix.** All six are out. Seven scripts then failed, and each was read against docs/client.md.

| Allowance | Script | Verdict |
|---|---|---|
| A call that changes nothing counts as laid (`found`) | `append-behind-two-removals` | *needless-problems* |
| | `put-removes-field-that-earlier-put-takes-over` | *put-removes-unseen-field*. Which of the six had hidden it was not tried |
| A restored clone need not show a saved call | `clone-not-told-that-saved-call-followed` | *clone-misshows-calls* |
| An append may show again behind a parked put | `clone-shows-append-on-put-behind-parked-one` | *clone-misshows-calls* |
| A gone record may lack a value that has lost | `doomed-move-leaves-out-lost-value` | *doomed-move-misdescribed*: the record never was as it is shown |
| A create expects what a failed delete did | `create-replaces-record-that-came-back` | *create-behind-undone-delete-overwrites* |
| A put may or may not repeat a parked add | `put-behind-failed-put-and-parked-append` | The manual says that it does not. The model now demands that alone, and the script passes |

Two more in `show` have since become demands. A record must lack a value that a problem lists as lost. And after a whole sync, an edit must not show where it had followed a move that a restore has undone.

**Cost.** None.
