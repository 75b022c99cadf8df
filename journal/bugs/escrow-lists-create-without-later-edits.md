# The office got a create from escrow without the edits that depend on it

**Found by** an independent tester (a model).

**How it showed.** Ana created an order, spent a day with another crew, came back and patched it. After a restore the office had the create, and the patch was only a problem on her tablet.

**Cause.** `handInEscrowed` did not note the record in `verdicts.reviewed`.

**Fix.** It does, so the dependents are handed in behind the create. That costs nothing otherwise.

**Test.** `TestACreateInEscrowIsListedWithTheLaterEditsOfItsRecord`.
