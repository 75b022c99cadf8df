# Two conflicts of one edit had one id

**Found by** a model testing release 0.3.0, and again by random stories.

**How it showed.** An add with a place met a removed field and a rival's place, under the policy `server`. The office had only the second conflict, and a retry got it twice.
After a restore, the same befell an add that met `kept_server` for a total and replaced a rival's place.

**Cause.** An edit had two numbers for three codes. The first fix shared them out by which pairs an operation could meet, and the next feature added a pair.

**Fix.** Each code has a number of its own. A receipt that an earlier release stored keeps its own code when the stored conflict has another. The values that it did not store cannot be brought back.

**Tests.** `TestBothConflictsOfAnAddAreKept`, and the story `office-lists-both-conflicts-of-add`.
