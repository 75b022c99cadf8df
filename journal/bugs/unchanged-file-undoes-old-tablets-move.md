# An unchanged nightly file undid a 0.1.0 tablet's move

**Found by** a model testing imports and moves.

**How it showed.** An import created a pole in east. A tablet moved it west, the file followed, and the tablet moved it back. The same file then moved it west again.

**Cause.** A two-step move carried no imprint. The one left in east still said that an import had put the record there.

**Fix.** The handover that ends such a move carries the source's imprint, as the arrival of any other move does. An original whose copy is taken back keeps its own.

**Cost.** One more read for each such move. Not timed. Handovers start once every node is upgraded. If a node dies between the delete and the handover, the old imprint stands until the tablet repeats its upload.

**Test.** `TestATwoStepMoveCarriesWhatImportsHaveGiven`.
