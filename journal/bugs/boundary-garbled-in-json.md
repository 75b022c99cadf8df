# A group's stated range did not hold its records

**Found by** a model testing release 0.3.0.

**How it showed.** The boundary `feeder-` and the byte 0xff was given with U+FFFD for that byte, and the group below held places with an emoji there.

**Cause.** The edge of a need is not UTF-8, and JSON replaces such bytes.

**Fix.** It is given as the least text that is not below it, here `feeder.`. Keys are text, so that divides them alike.

**Cost.** None.

**Test.** `TestAGroupsRangeIsTextThatDividesTheKeysAlike`, which fails without the fix.
