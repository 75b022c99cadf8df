# Edits in escrow were lost if the office's list had no room for them

**Found by** an independent tester (a model).

**How it showed.** Ana saved 100 orders, and was with another crew at the restore. Most of them were then in no record, problem or listed call.

**Cause.** While its author is without the table, a hand-in is listed as `forbidden`, within 32 KiB or 1 MiB. The store dropped one that found no room, as if its problem had the values.

**Fix.** Such a call stays until it is listed. Each later sync of its author sends the first one of each table, and goes on while there is room: once the office has reviewed some, or she has the table again. An erase hands them all in.
The server counts each as left out once, and stores no receipt for one that the token covers only in part, since that would answer every retry.

**Cost.** One small upload in each such sync. A call of over 64 KiB is tried once a day, or when its table is back.

**Rejected.** More room for escrow. Its key is public, so any token could fill that.

**Tests.** `TestEditsInEscrowWaitForRoomOnTheOfficesList`, `TestEditsInEscrowGoOnAsTheOfficeMakesRoom`.
