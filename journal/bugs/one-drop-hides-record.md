# After one drop of the link, a sync or an export lacked a live record

**Found by** models testing the tablet library and the exporter (`one-drop-hides-record`, `export-misses-record`). The link dropped in the middle of a table, and a record that had not arrived yet
got a place in a group that had. `Sync` returned nil, and `grouplog export` exited 0, with 1,200 of 1,201 records. This entry has the design that also ends five related bugs.

**Cause.** A resumed sync calls the groups that it already has `settled`, and the server sent nothing for them. So a table's groups ended at different positions. The tablet asked again only if it had seen a stored row removed, and only once.

**Fix.** Three changes replace the postponed commits, the joint commits and the one second request.

- *The server follows records.* The leader knows when a record changes groups, and notes each group's last such version (`Group.Crossed`) after the head in its entry. A settled cursor or a staged goal below that version is brought to the head.
  So at every `TableEnd` each record that has existed since the sync began is in its group, after any number of drops. Tablets of 0.3.0 get this too.
  The number is kept only in memory. A replica that has just loaded the table, or whose leader runs 0.3.0, takes the head's version, which costs bytes and never an answer. A split inherits it. A merge resets it, since moves within the merged group go unnoticed.
- *The tablet keeps a departed record in view*, outside every digest, until it arrives elsewhere or the table is whole ([kill-in-commit-hides-record](kill-in-commit-hides-record.md)).
- *A need is ready* only once its table has arrived to its end, or its groups stand at one position. Before, a first sync that was cut twice could cover the need and lack a record.

A node of 0.3.0 does not set `TableStart.follows_records`. The library then asks again, with nothing settled, until the table is at one position. The exporter now writes the shown row of each id, and so one.

**Rejected on paper.** Always levelling the table on the tablet. `TestGroupThatOutrunsTheLink` would never finish, and `TestFirstSyncOverCutsAndServerChanges` would fetch every trimmed group again, though no record moves in either.
Nor can the server read the moves out of the log, which may have been trimmed.

**Cost.** One to three bytes for each changed group in a Raft entry. A resumed sync fetches the changes of the settled groups that records have entered or left.
It therefore chases those groups' heads: if writes and trims outdate them faster than the link carries them, the call does not end, where it used to end with a record missing. [moves-starve-later-groups](moves-starve-later-groups.md) mends that.

One run each with `--scale 0.01 --harsh-links`, on a machine busy with other work. The window is then 15 s, so few syncs resume, and these runs say little about that path. No tablet failed.

| Scenario | Served, before and after | Wait p50 | Wait p99 |
|---|--:|--:|--:|
| `shift-change` | 45.3 MB, 45.2 MB | 0.14 s, 0.15 s | 0.99 s, 0.93 s |
| `storm-region` | 67.7 MB, 67.6 MB | 0.16 s, 0.17 s | 1.13 s, 1.16 s |

**Tests.** `TestRecordsThatKeepChangingGroupsNeverVanishOrGoBack`, `TestAResumedSyncGetsARecordThatChangedGroups`, `TestASettledGroupStaysWhileNoRecordChangesGroups` and `TestATableIsLevelledAfterAnOlderNodeLeftGroupsBehind`.
The checker now follows each record from place to place (`internal/lab/check/places.go`).
