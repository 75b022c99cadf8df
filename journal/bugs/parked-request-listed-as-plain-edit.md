# An erase handed in a parked request as plain edits

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**How it showed.** The office's review always met "These records come from PostgreSQL".

**Cause.** A failed request's problems show its edits, and the hand-in was made of those.

**Fix.** It is made of the request's put, which the store keeps for as long as the problems. That costs a lookup.

**Test.** `TestAnEraseHandsInAParkedRequestAsARequest`.
