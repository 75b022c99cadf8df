# The scrub's test failed now and then, and a table that was cut short stopped nothing

**Found by** runs of `TestAScrubFindsDamageThatNobodyReads`, which failed twice in about 70 on a loaded machine.

**How it showed.** The node was stopped, but its first cause was a bare `EOF` and not the damaged table's name.

**Cause.** The test flipped a bit by writing the file anew, so it was empty for a moment. Pebble reads each table's statistics in the background after it opens, and met that. A copy of the case that printed its first cause showed this 48 times, and no other cause.
That showed two faults in the store. A read past the end of a table did not count as damage, so a request got `EOF` and the node went on. And damage that Pebble found was reported without the file's path.

**Fix.** The test flips the bit in place, and asserts what it did. Any failed read of a table stops the node, and so does a wrong checksum, with the path.

**Cost.** None. Pebble reads only within the size that a table had when it was opened.

**Test.** `TestATableThatIsDamagedUnderAReaderStopsTheNodeByName`. Both of its cases fail without the fix.
