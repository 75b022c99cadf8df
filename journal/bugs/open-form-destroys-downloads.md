# Saving a form destroyed what was downloaded while it was open

**Found by** an independent tester (a model), as `open-form-reverts-downloaded-edits` and `create-replaces-record-just-downloaded`. It is also the first item of [the last record of 0.6.0](../last-runs-0.6.0.md).

**How it showed.** An app read an order, `Live` downloaded the office's hazard, and the app saved its form. The hazard was gone, with no conflict. A patch, a delete, a create, an attachment and a request to PostgreSQL did the same.

**Cause.** An edit's merge base was whatever the store held at `Apply`, so every download counted as seen. The stories missed it, since their app read just before each edit.

**Fix.** An edit names the version that it was made from, or else the library allows for every version that the app may have read. [Open forms](../open-forms.md) has the design and its cost.

**Tests.** `client/forms_test.go`, and the stories that begin with `form-`.
