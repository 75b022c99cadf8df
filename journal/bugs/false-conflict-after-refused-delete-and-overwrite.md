# An edit conflicted with nobody behind a failed delete and a failed overwriting put

**Found by** a model testing recent fixes.

**How it showed.** One tablet queued a delete, an overwriting put and a patch of one record. Rules refused the first two, and the patch met `kept_server`, though there was no other writer.

**Cause.** The store noted what an overwriting put's writer saw only if that was a record. After the delete it was none, so the patch did not wait for the put's receipt, and its claim was never restated.

**Fix.** Such a put is noted as having seen no record, if the record has queued edits.

**Cost.** A patch behind such a put goes in a later upload.

**Also.** If an overwriting put was a true create and failed, later patches got `deleted` where `aborted` was due. It now counts as a create (`TestEditsOfARecordFailWithTheOverwritingPutThatCreatesIt`).

**Later** seed 8143613 showed the worse half: the patch landed on the record that its author had deleted, or on one that they had never seen. An overwriting put that makes a record is now always a create, and later calls wait for its receipt, since the server does not take it for one. That costs a round trip behind each such put.

**Tests.** `TestAnEditOfANewRecordSparesTheOneThatWasNotDeleted`, and the story `append-fails-with-overwriting-create`.
