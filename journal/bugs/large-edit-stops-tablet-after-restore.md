# After a restore, a large edit stopped a tablet for good

**Found by** a model running random edits, moves and restores.

**How it showed.** A call of over 64 kB had followed its record out of a region and back. After a restore every sync failed as `malformed`. In the test below, the edit was lost in silence instead.

**Cause.** Transferred content was kept by first edit and region. The emptied first upload and the later one had both in common, and so shared one frame.

**Fix.** The content of a sealed upload is kept by the upload's ID. A tablet that is stuck carries on once it is upgraded.

**Cost.** None.

**Test.** `TestALargeCallThatHasLeftARegionAndComeBackIsOfferedAgain`.
