# Reads showed a waiting edit on the wrong record, twice, or not at all

**Found by** a model that played random stories through the library. The server's records were right in each.

| How it showed | Cause |
|---|---|
| Ana's patch showed on a new record with its id, or in a region that a restore had emptied | A sync learned one redirect, and never asked again from its start |
| On a clone, an add was missing once its field had changed | Nothing said which adds the other copy had saved |
| An add whose receipt was lost showed twice on its moved record | Only the regions of the downloaded tables were asked |
| A move's place showed in its source after a restore | It had become a patch, and was laid wherever the record was |
| A saved move showed its record without an add that had followed it away | The move's arrival was laid after the note that the record had left |
| Between the tables of a sync after a restore, a saved edit or a moved record was missing, or a retried add showed twice | The overlay overlooked the copy of the earlier epoch |
| After a restore, a record showed for a moment without a saved edit that had followed it | The table of the region that the edit was made for did not wait for its upload |
| A record was missing when a dropped need came back during a cut sync | It had left for a group that was still held, and was not kept in view |
| An edit was missing from a record that moved during the sync, or that the sync's own upload moved | The answer and the tables were of different moments |
| A create, or a lost put and the edits behind it, stayed in a region that its record had left | Creates were not asked after |
| Between the probes after a restore, a lost create showed without the later edits | Those had settled |
| A saved record came back when its region was needed again | Its edit was kept for a later draft, and nothing said that reads were done with it |
| An add was missing after a second restore | Positions of two epochs were compared |
| A new call was parked behind a create that a restore had lost | Any parked edit of this opening was taken as proof of a copy of the open store |

**Fix.** [The server says where an edit would end up, and which adds have applied](../waiting-edits.md).

**Tests.** The scripts in `internal/lab/stories/testdata`, and `client/absent_doubt_test.go`.
