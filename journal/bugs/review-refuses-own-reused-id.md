# The office could not apply the listed calls of a tablet that had reused an id

**Found by** an independent tester (a model).

**How it showed.** A tablet moved an order, deleted it there, and created another with its id at the source. All three calls were listed. The create was `impossible`, also by force.

**Cause.** Its review followed the source's redirect to the deleted record.

**Fix.** A create whose redirect leads to no record applies in its own region, where the id is free again. That costs a second look at the trail.

**Test.** `TestAListedCallWaitsForItsTabletsListedMoveIntoItsRegion`.

**Left.** If the tablet deletes a record, creates another with its id, moves that and edits it, the last call is refused. Nothing tells that the id was freed by the review of the same tablet's delete. Letting `--force` pass was rejected: it is given for other reasons, and would then reach strangers.

The same goes for a record that moves to where the tablet had deleted another. Such calls were refused in 9 of the tester's 37 failed stories that were played again. Their values stay listed.

Two fixes were thought through, and neither was built:

- Let the call pass if its tablet's earlier move has brought the present holder. An arrival names only the reviewer and the time of the review, so the listed call's device and time would have to travel with the move. That changes the stored format.
- Have the review of a move give new positions to its tablet's later calls. That would also pass an edit of a later holder whose history a restore has lost, which is refused today.
