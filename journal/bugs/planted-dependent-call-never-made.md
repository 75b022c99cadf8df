# The planted bug "a dependent call applied" went unnoticed on a busy machine

**Found by** a full CI run at a load average near 300.

**How it showed.** `TestCheckerCatchesPlantedFaults/a_dependent_call_applied` found no breach.

**Cause.** The rounds last a fixed time, and the clients got through only 733 uploads. The report has no "dependent calls aborted", which the model counts whatever the server does. So no call had depended on a failed one, and the bug had no chance to show.

**Fix.** The test was wrong to count on the machine's speed. It now plays the same rounds again, up to 20 times, until one acknowledged upload has held such a call (`Options.Least`, which replaces `LeastCachedReplies`). That goes by the edits and the failed call's outcome, and not by whether a breach was found. Its bug, seed, faults and assertion are the same.

**Cost.** None where the first six rounds have such a call.
