# After a restore, a clone's failed call is not listed again

**Found by** taking an allowance out of the stories' model.

**How it shows.** A call fails and is listed for the office. A restore loses that, and another copy of the store syncs first. The office then lacks the call, though its author still has the problem.

**Cause.** By reading: the upload that would list it again has lost its number to the other copy, and nothing hands the call in instead.

**Open.** No fix was tried. Handing the call in under its id should do, since the office lists an id once.
