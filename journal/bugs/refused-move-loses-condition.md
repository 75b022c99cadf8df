# A refused move was listed without its condition

**Found by** a model testing release 0.3.0.

**How it showed.** Applying it archived an order that had been reopened.

**Cause.** The listed edit was built anew from the stored move, which also gave it a place that its writer had not.

**Fix.** The move keeps the edit as it was sent. `office refused` now prints conditions. Moves that 0.3.0 listed cannot be mended.

**Test.** `TestARefusedMoveIsListedAsItWasAsked` and `TestReview/refused_moves`.
