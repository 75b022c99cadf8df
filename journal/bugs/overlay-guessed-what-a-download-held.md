# The tablet showed stale records, hid edits, or showed them twice

**Found by** a model that played random stories through the library.

| How it showed | Cause |
|---|---|
| After Ana's reply was lost, Ben's syncs succeeded and showed old values and a deleted record | A record with an add in doubt was frozen until its author synced |
| After a restore, an add that was listed as failed was still shown | The frozen record had it in it |
| A clone showed 20 where the server had 15 | An add was in doubt only if its own region's copy changed, and this one had followed its record |
| After a cut sync, a moved record showed as synced without its unsaved edits | They were laid only in the region that they were queued for |
| After a cut sync, a record that `Get` showed could not be patched, and a put merged with it | `Apply` inferred a pending delete from "has edits, and no overlay row" |

**Fix.** [A download says which uploads it holds](../queue-redesign.md#what-a-download-holds), so nothing is frozen. Edits are laid over their record in whichever region has it, and a row that a receipt says has left is hidden. `Apply` reads the same row as `Get`.

**Tests.** The scripts in `internal/lab/stories/testdata`, and `client/{doubt,absent_doubt}_test.go`.
