# A need that was garbled with its first group stays

**Found by** the fix of `rebuild-keeps-garbled-need`.

**How it showed.** Only in the code: records below its wrong start stayed hidden until `SetNeeds`.

**Cause.** [The mend](rebuild-keeps-garbled-need.md) took a first group that starts late for proof that the need did too.

**Fix.** A garbled group starts exactly where a group of an earlier table does. Such a one is no proof, and the need is widened.

**Cost.** Two equal needs whose tables also share a bound show more records until `SetNeeds`, in a store that 0.3.0 had rebuilt.

**Test.** `TestAGarbledNeedIsWidenedThoughItsFirstGroupWasGarbledToo`, on rows that it writes itself.
