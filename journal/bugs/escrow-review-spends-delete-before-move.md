# A review spent a delete from escrow before the move that it followed

**Found by** an independent tester (a model).

**How it showed.** Ana moved an order and deleted it, and both were in escrow at a restore. The office applied the delete first, which changed nothing, and then the move. The order lived.

**Cause.** An edit behind a failed move names the move's source, so that it waits for its record. A void move was not known as one, and an edit in escrow could not take that name.

**Fix.** A void keeps where its record was and went. The holder of the escrow names the source, and the server adds that to the opened edit. Its review is refused until the move has applied. That costs a few bytes.

**Rejected.** Listing it in the source, as other edits are. Escrow opens only in its own table, or a token could read it through another's list.

**Test.** `TestADeleteInEscrowIsReviewedAfterTheMoveBeforeIt`.
