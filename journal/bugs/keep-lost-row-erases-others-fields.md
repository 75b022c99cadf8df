# Keeping a lost row erased fields that its file never had

**Found by** a model testing the office.

**How it showed.** A nightly file changed a row while its record was in another region. Once the record was back, `--keep lost` replaced it by the row, and a technician's field was gone.

**Cause.** A row's `moved` or `deleted` conflict was stored as a put of the whole row.

**Fix.** It is a patch. After a move it holds only the cells that the file has changed. After a delete it holds the whole row, since a record that is made again has had none of it.
A `moved` conflict says if its edit was meant to replace the record: a plain put, or a row with `--overwrite`. Only then is it applied as a put.

**Stored conflicts.** Those of 0.3.0 do not tell a row from a put, so both are applied as patches, which remove no field. They still hold the whole row, and `lost` shows it.

**Emptied cells.** Release 0.4.0 left these out of a `moved` conflict, so `--keep lost` changed nothing: a row has only its filled cells, and the region that the record has left only hashes of names.
The conflict now holds those hashes, and the office finds their names in the record when it shows or resolves the conflict. A list of conflicts reads no records, so it lacks them.
Sending the header's names with each upload would have missed a column that the file has lost, and storing names at a move the records that had moved before.

**Tests.** `TestKeepingALostRowChangesOnlyWhatTheFileChanged`, `TestALostPutReplacesItsRecordOnlyIfItWasMeantTo`, `TestKeepingALostRowRemovesTheFieldsThatItDropped`.
