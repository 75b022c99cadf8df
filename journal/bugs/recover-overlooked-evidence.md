# `recover` undid revocations, and did not name all that it had lost

**Found by** a model that had not written it, by reading the code and then playing each guess on the real programs. All but the third need a survivor that had been down.

| How it showed | Cause | Fix |
|---|---|---|
| A revocation and a write that the continuous backup had were gone | It took the backup's place from the survivors, who had missed its start or move | The operators' logs name the place too, and the later chain of this epoch counts |
| A second run admitted a device that the first would have refused | `--old-dir` has a default there, so the first run's folders were never carried over | Both runs' folders count, for `restore` too |
| The command died at its commit. A later restore of an older backup undid the new cluster's revocations in silence | The old folders' logs learned of the new one only at the end, since a second run picks another epoch | They learn before the commit, and a run that starts afresh logs that it has abandoned that epoch |
| A record that a torn move had lost was not named | It looked for departures in the history, which a trim drops. And any delete of the id in the target passed for this record's | It follows the redirects, and counts only a delete after this move's arrival |
| A record was there, its attachment was not, and nothing said so | The upload is noted in the shard of the file's hash, but the report went by the record's region | It names each file that a record has and the catalog lacks |

**Cost.** One pass over every record's location, which was not timed. The list of attachments includes those that a tablet had yet to upload.

**Tests.** `TestRecoverReadsAContinuousBackupThatTheSurvivorsHaveNotHeardOf`, `TestASecondRunOfRecoverKeepsTheFirstOnesFolders`, `TestARestoreKnowsOfARecoveryWhoseCommandDiedAtTheCommit` and `TestRecoverNamesWhatASurvivorThatWasBehindHasLost`.
