# What releases before 0.4.0 may have lost

Release 0.4.0 fixed these bugs, but an upgrade does not undo what they did. If a cluster or a tablet has run an earlier release, this is how to look for each loss. [The bugs' entries](README.md#bugs) have the causes.

| What | How to check |
|---|---|
| An encrypted store lost queued edits after the app was killed, or after an `Open` with a wrong key | Often no trace is left. Look for `store_damaged` problems, and compare the technicians' own notes of such shifts |
| A `Put` lacked the fields that it shared with an edit that was refused or withdrawn. A `Put` or `Delete` just outside the needs replaced a record unseen | Compare the records in `grouplog office refused` and in tablets' problems. One that is still queued gets a problem or a conflict |
| A tablet that was erased after losing a reply dropped its failed edits | They cannot be recovered |
| After a restore, a shared tablet hid an absent user's edits, or applied two users' in reverse | The first kind shows in `Status.Waiting` after the next sync |
| Importing an export, an old file, or ids that repeat among regions undid technicians' edits or moves, with status 0 | Look in the feed for the importer's changes, and compare with an earlier export or backup |
| An export whose connection broke lacked a record that changed place | Export again |
| The office doubled a moved record, missed one in a delete, or removed another region's. Where ids repeat, edits landed on another record | Look for repeated ids in an export, and in `grouplog office conflicts`. Build a mirror that goes by `revision` afresh |
| Behind nginx, an office put or delete applied twice | The feed shows both |
| A backup lacks attachments, or the references that let records read them | `grouplog backup verify` says so, and `restore` mends what it safely can |
| A restore let a revoked device, a retired key or a rotated credential back in. Overlapping commands dropped a node from `authority.json` | Check `grouplog device revoked`, `token keys` and `status`, and rotate the credential again |
| An attachment answers `not_uploaded` for good, or lost its last copy with a node | Most references now start to count by themselves; attach any other again. `status` counts lost files, and `files restore` brings them back |
| Acknowledged writes, if a node came back with an old copy of its mark, or after `declare-absent` | A node that still has them shows `FORKED` in `status` |
| A node's clock that was days ahead deleted files that no record named yet, or let a keyed write apply twice. `trim 0s` left some log | Upload such files again, and trim again |
| `refused apply` and `resolve` ignored an empty place. A write that was answered 401 had applied. A mirror doubled appended items | Check those records in the feed, and start the mirror afresh. Moves that are listed as refused have lost their conditions |
| A 0.1.0 tablet's stale move doubled a record. A create landed in the region that its id's last record had moved to | Look for ids that are in two regions |
| A write-only token read values by repeating an upload, or by trials against a limit | The first kind left an `overwrote` conflict by that device, and the second nothing |
| A tablet's calls on a record that moved applied in reverse, or on another record with its id. With a slow token callback, an edit went out as the last user's | Compare moved records in the feed with the tablets' times |
| After a restore, an edit applied twice, by halves or in reverse: on a moved record, from a cloned store, after further restores, or beside an import that held its total | Check the adds and appends around each restore |
| `device resolve --retry`, or `--keep lost` on an imported row, erased others' fields. A failed `refused apply` left a conflict by which its add could count again | Look for those writes in the feed |
| An export lacked or doubled a record that changed region, and an import made a second one | Export again, and look for ids that are in two regions |
| The photo of an old problem was deleted. One that a backup lacked was not sent again. A node served damaged bytes, and C's `grouplog_start` shuffled a file's pieces | `status` counts lost files. Check the hashes of downloads, and the files that C wrote that way |
| Files that were stored during a change of bucket cannot be read | Name the old bucket again, wait for `status --wait`, and name the new one |
| A tablet that was live through `certs rotate-ca`, or was erased after one, is shut out | Give it the new `ca.pem` |
| After a restore, a cloned or restored store dropped saved edits, if its other copy was back first | No trace is left. With the library and the cluster upgraded, such edits are parked |
| A 0.1.0 tablet's put or delete destroyed changes that it had not seen, or revived a deleted record | Only backups have the values. Most such edits are now conflicts, also if an upgraded app sends them. One that is queued behind a move meets `overwrote` even with no rival |
| An edit of a new record landed on an old one with its id, after the tablet's delete and put had failed | Look at the records of such problems |
| An export that a spreadsheet had reformatted doubled or moved records. Edited or losing coordinates left a wrong place | Look for `7` beside `007`, and for places that disagree with their coordinates |
| A cloned store's put repeated an add that it had parked. After the restore of a 0.2.0 backup, an import revived a deleted record | Check the totals around each parked edit, and the importer's creates in the feed |
| An add or an append brought back a removed field with no conflict | The field holds only what was added since |
| A tablet that was reinstated while it handed in its work had its failed calls applied, and then erased itself | Look in the feed for that device's writes around the reinstatement |
| A spreadsheet's reformatting of an exported field, as `02134` to `2134`, applied as an edit | Look at the postal codes, long numbers and dates of such tables |
| In Kotlin and Swift, calls took effect out of order, or as the next user's | Compare the feed with the tablets' times |
| A record that a 0.1.0 tablet moved and then deleted offline stayed in its first region | The tablet has the problem `impossible`. Delete the record again |
| `restore` was killed just as the cluster formed, and sent no attachments | Run `grouplog files restore` |
