# `import --overwrite` could not bring back a record that had moved and been deleted

**Found by** a model testing the office.

**How it showed.** Each run made a `moved` conflict about a record that was nowhere, until the sweep dropped the redirect.

**Cause.** Imported rows were left out of the edits whose redirects are followed.

**Fix and cost.** Those of [edit-follows-dead-redirect-to-stranger](edit-follows-dead-redirect-to-stranger.md).

**Test.** `TestARedirectLeadsToItsOwnRecord/a_row_that_overwrites_brings_a_record_back`.
