# A delete of a moved record said "saved"

**Found by** a model testing release 0.3.0.

**How it showed.** `office delete` in the region that a record had left exited 0, and the record lived on.

**Cause.** Every delete outside a call ignored a redirect, for the sake of the second step of 0.1.0's moves.

**Fix.** Only that step does, and then fails by its precondition. Any other delete meets `moved`, a 0.1.0 tablet's too. The checker's model no longer exempts deletes.

**Cost.** The delete is kept as a conflict, as a patch is.

**Test.** `TestARedirectLeadsToItsOwnRecord`.
