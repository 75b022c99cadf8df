# A refused move left the list although applying it failed

**Found by** a model testing release 0.3.0.

**How it showed.** The target answered `id_taken`, and the call could not be applied again.

**Cause.** It was dropped when the move began.

**Fix.** The move keeps the call's number, and its end drops the call only if the target took the record. Another review of that call waits for the move. A second refusal by a rule no longer lists it anew under the reviewer's name.

**Cost.** If a leader of 0.3.0 ends such a move, the call stays listed, to be dismissed.

**Test.** `TestReview/refused_moves`.
