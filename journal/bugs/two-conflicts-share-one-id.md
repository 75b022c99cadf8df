# Two conflicts of one edit had one id

**Found by** a model testing release 0.3.0.

**How it showed.** An add with a place met a removed field and a rival's place, under the policy `server`. The office had only the second conflict, and a retry got it twice.

**Cause.** `removed` and `kept_server` shared a number.

**Fix.** An add's or an append's place takes the edit's other number, whichever side won. A receipt that 0.3.0 stored keeps its own code when the stored conflict has another. The values that it did not store cannot be brought back.

**Test.** `TestBothConflictsOfAnAddAreKept`.
