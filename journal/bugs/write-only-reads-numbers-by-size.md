# A write-only token could test guesses at a value against a limit

**Found by** a model testing release 0.3.0.

**How it showed.** One call added minus a guess to a field and then padded the record past 4 MiB. The rejection gave the size, and so the number of digits left. Nothing changed, so it left no trace.

**Cause.** The message had the size. But any exact limit is such a gauge, and a sweep found two more: the 400 digits of a number that is added to, and the 24 MiB of a call's effects, which a patch counted against only if it changed its record.

**Fix.** Such a token is told no size. Each of its uploads stops short of every limit on bytes by a random margin of up to 256 KiB, the sum of four draws. Its edits count whether or not they change anything. A held number may have 600 digits, which adds cannot reach.

**Cost.** Such a token cannot count on merging an edit into a record of over 3.75 MiB. A put is as before. It can still learn roughly how large a record is. The margin hides a few bytes statistically, not absolutely: its deviation is 37 KiB, so one comparison of five digits takes on the order of 50 million tries.

**Test.** `TestNoLimitLetsABlindTokenTestAGuess`. Each of its three parts fails without the fix.

**Considered.** Counting each field at a rounded size is exact for one record, but a call's limit would have needed a worst case for every edit, which refuses ordinary batches of a few thousand records.
