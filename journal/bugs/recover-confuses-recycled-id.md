# `recover` refused sound records, or revived a deleted one, if an id had been used again

**Found by** a run of an independent tester's load and checker, in which one id is created, moved and deleted without a pause.

**How it showed.** `recover` stopped with "has moved to "r1", and is still in "r2" too". Those were two records, of which the first had been deleted. Random stories of that kind then failed in 147 of 7,200 tears. In 12, a record was back after a delete that had survived.

**Cause.** A departure that is taken again where no record stands left only a redirect, which the next record's arrival replaced. And the notes of arrivals have only a hash of the id, which was looked for among records and redirects, but not in the history.

**Fix.** Such a departure leaves the row that an ordinary one does, and that row counts as proof of it. The history's ids are matched too.

**Wrong guess.** The first stories also lost the latest record. They let it arrive over a dead redirect, which the real router drops first.

**Cost.** One row for each mended departure.

**Test.** `TestTheRecordsThatHaveHadOneIDStayApart`, which passes with `-lives 1000`. The earlier stories used an id again only in the region of its delete.
