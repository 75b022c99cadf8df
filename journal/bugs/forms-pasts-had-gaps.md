# A form still lost work if something came between the download and its save

**Found by** an independent tester (a model), before the release. [Open forms](../open-forms.md) has the design.

**Cause.** A record's past was cleared, or not consulted, where the app could still hold an old form. Each case ended with no conflict.

| Case | What came between | Fix |
|---|---|---|
| `dismissed-problem-unguards-field` | The app dismissed the tablet's own `kept_server`, which holds only the form's value, and saved again | That lets the edit apply, but with a conflict |
| `repeated-value-counts-as-own` | Another screen patched the record with the values that it had | A repeated value stays the other writer's |
| `form-follows-rivals-move` | The office moved the record, and the app saved in the new region | The past in the old region counts too |
| `form-of-own-removed-record` | The tablet's own create failed, or it moved the record away, and then one arrived | That record may be news in every field |
| `created-form-revives-deleted` | The office deleted a new record before a snapshot could bring it | The snapshot notes the removal |
| `draft-outlasts-unreadable-store` | The store started again, with no reads | Everything counts as read |
| `named-edit-after-withdrawal` | The record left and came back, and any edit of it was withdrawn | A withdrawal explains no change after such a return |

Two more gave a wrong result for the app's own user:

- `blind-put-dropped`. An app that never reads could not put a value back, since its last put counted as its last read. A first put now counts as a read with no end, so a problem holds the value.
- `named-put-revives-withdrawn-edit`. A put took over the record's values for the fields that its form had not changed, and so applied an unsaved edit that then failed or was withdrawn. Those fields are now marked in the put, and no later draft sets them. Queueing such a put as a patch was simpler, but `Unsaved` and its problem then held another edit than the app had made, which 10 of 600 stories noticed.

Two more, with another user and with a dropped need, [were fixed later](form-outlasts-its-record.md).

**Tests.** `client/forms_pasts_test.go`.
