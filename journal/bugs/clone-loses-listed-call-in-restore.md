# After a restore, a clone's failed call is not listed again

**Found by** taking an allowance out of the stories' model.

**How it shows.** A call fails and is listed for the office. A restore loses that, and another copy of the store syncs first. The office then lacks the call, though its author still has the problem.

**Cause.** By reading: the upload that would list it again has lost its number to the other copy, and nothing hands the call in instead.

**Fix.** The hand-in stays, and is marked as one that may have applied. A saved call that is parked for the same reason is handed in too. Leaving either to the other copy failed: after two restores each left it to the other.
The cost is that the office may be shown, so marked, a call that the other copy has saved.

**Test.** `TestWorkOfOneCopyReachesTheOfficeIfTheOtherIsBackFirstAfterARestore`, and the story `other-copy-syncs-first`.
