# An append nested a list deeper than its export could be imported

**Found by** a model following a tester's lead.

**How it showed.** After an item 1,000 deep was appended, importing the export rejected the row in all three formats.

**Cause.** The limit was checked on the item, without the list around it.

**Fix.** An appended item may nest 999 deep. An export's row may nest 1,001 deep, since such lists may be stored.

**Cost.** An append of exactly 1,000 levels is rejected.

**Test.** `TestAnAppendedItemNestsInItsList`. It fails without the fix.
