# The office got only the half of a call that was not in escrow

**Found by** a developer (a model), with the test of [another fix](escrow-past-room-is-lost.md).

**How it showed.** A call wrote an order and a note, and only the order's table was purged. After a restore the office had the note alone, and the order's values were lost.

**Cause.** The upload is offered again with a void in the order's place. A refusal or an erase listed the rest under the call's id, so the whole call, handed in later, passed for a repeat. An erase also took a call in escrow for handed in if an earlier one of its upload was.

**Fix.** A call with a void fails on that, and is never listed. An erase hands in the escrow too. An edit in escrow also keeps the position that its author saw, so that a review can tell its record from another. None of this costs anything.

**Tests.** `TestEditsInEscrowWaitForRoomOnTheOfficesList`, `TestAnEraseAfterARestoreHandsInWhatIsInEscrow`.
