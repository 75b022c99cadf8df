# Keeping a lost row erased fields that its file never had

**Found by** a model testing the office.

**How it showed.** A nightly file changed a row while its record was in another region. Once the record was back, `--keep lost` replaced it by the row, and a technician's field was gone.

**Cause.** A row's `moved` or `deleted` conflict was stored as a put of the whole row.

**Fix.** It is a patch. After a move it holds only the cells that the file has changed. After a delete it holds the whole row, since a record that is made again has had none of it.
A `moved` conflict says if its edit was meant to replace the record: a plain put, or a row with `--overwrite`. Only then is it applied as a put.

**Stored conflicts.** Those of 0.3.0 do not tell a row from a put, so both are applied as patches, which remove no field. They still hold the whole row, and `lost` shows it.

**Not covered.** A cell that the file empties while the record is away is not in the conflict. A row has only its filled cells, and an imprint only hashes of names.

**Tests.** `TestKeepingALostRowChangesOnlyWhatTheFileChanged`, `TestALostPutReplacesItsRecordOnlyIfItWasMeantTo`.
