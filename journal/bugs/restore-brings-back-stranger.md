# After a restore, an edit reached another record that had its id

**Found by** the random stories (8000934, 8001525, 8026499), and in its third form by an independent tester (a model), as `restore-undoes-move-under-edit`.

**Cause.** A stranger was told by its id's end, and a restore loses that along with the delete.

| How it showed | Fix |
|---|---|
| South's order 17 was deleted, and north's moved there. The restore brought back the first, which got the second's edits | A table lists its *successors*: records under an id that another has had, where one of the two has moved. Downloads bring the new ones, and after a restore an edit says at which position its id became free. A history without that end refuses it |
| A record had moved away before the backup. It was deleted, and a new one took its id. The new one's edit followed the old redirect | The same |
| The restore lost a record. The office put another there and moved it, and the edit followed | A restored cluster notes each new record's epoch. As after a delete, it takes the lost one's edits only while it stays. A create that a tablet offers again makes the same record |

Each now meets `deleted`, in a review too. This was thought to take an identity in every record. It takes one only for the few whose ids were used before.

**Tried.** Refusing to follow a redirect that is older than the position which the edit saw. That also failed the edits of a record that had only come back, as `TestEachAppendComesBackOnceAndInOrderWhateverIsRestored` showed.

**Cost.** A lookup for each new record and for each table of a reply, which the filter nearly always answers, and 15 bytes once for each successor. A tablet of 0.5.0 gets those of 35 days at each sync. A restored cluster keeps a row of about 40 bytes for each record that is created, and makes three lookups for an edit from an earlier epoch.
An edit also meets `deleted` if the office repeats both its record's lost create and a move out of the region. Nothing tells that from the third form.

**Left.** [A stranger that moves after the restore](restore-lets-stranger-move-in.md).

**Tests.** The stories `edit-follows-earlier-holder` and `edit-follows-record-put-since`, and `client/restore_strangers_test.go`.
