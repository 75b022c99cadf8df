# An app that was killed between two commits came back without a live record

**Found by** a model testing the exceptions that the promises admitted. A record went from the first of sixteen changed groups to the last. A running app also read "not found" between the commits.

**Cause.** Groups that lost a record waited for the table's end, and then committed 2 MiB at a time in key order. So the removal came before the arrival.

**Fix.** Every group commits as it arrives. A record that leaves it, and has no newer row, stays as a *departed* row: shown, but in no digest. It remembers its group's position, so the tablet's own edits are laid over it exactly once.
It goes when the record arrives elsewhere, or in the commit that makes the table whole. Likewise a saved edit whose record is in no group stays shown until then: a record that the tablet had created vanished if someone moved it before the download.

Which records leave shows only once a part is applied. So such a commit is undone and made again, as a postponed one was. Keeping rows as the log removes them would show states that the tablet never had, such as a record that was created and deleted while it was away.

**Cost.** Not measured by itself. A removed record is written once more, and its space is freed at the table's end. The first sync of a table with several groups ends with one more small commit. The store has a new table, `departed`.

**Tests.** `TestARecordShowsBetweenTheCommitsOfLargeGroups`, `TestOwnNewRecordShowsWhileAnotherMovesIt` and `TestRecordsThatKeepChangingGroupsNeverVanishOrGoBack`.
