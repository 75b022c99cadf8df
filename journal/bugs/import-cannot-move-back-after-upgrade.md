# A file cannot move back a record that it moved under 0.3.0

**Found by** a model testing the upgrade.

**How it showed.** Under 0.3.0, files moved a record from north to south. After the upgrade, each row that said north was rejected, though only the importer had written.

**Cause.** A record goes back to a region that it has left only if an import put it where it is. Release 0.3.0 did not store that: its importer sent the same move as any other writer, the target flagged each arrival alike, and the next row there cleared the flag.
So a file's move cannot be told from a technician's that a file has caught up with.

**What failed.** The tester's idea, to count every record without that flag as placed by an import, was built, and the script passed. Then the move was made with `office move` instead, and the file caught up.
After the upgrade, the file from before that move took the record back to north. That is [yesterday's file undoing a move](yesterdays-file-undoes-move.md), so the change was taken out.
Letting only new rows do so was not built: it would still undo a move that [the manual](../../docs/import.md#rows-that-change-region) says needs `--overwrite`.

The rejection now names `grouplog office move`, which keeps the record's fields. The next row then merges as usual. Before, it named only `--overwrite`, which erases others' edits in every row of the file.

**Fix.** The default stays that refusal. With [`--baseline`](upgrade-freezes-imported-fields.md), the operator says that each record is where the file put it, and later rows may move it back.

**Cost.** The baseline's row must name the region that the record is in. One that has been rejected already needs `office move`.

**Test.** `TestABaselineTakesARecordsRegionForTheFilesOwn`.
