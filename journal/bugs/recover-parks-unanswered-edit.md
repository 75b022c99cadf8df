# After `recover`, an unanswered edit of a mended record is parked

**Found by** [a recorded load](../recorded-recoveries.md), in 21 of 46 recoveries.

**How it shows.** A record moves while a survivor is down. An edit of it that was sent, and got no receipt, becomes `outcome_unknown` and goes to the office. Of over a hundred such calls that were looked at, none was in the lost cluster's feed.

**Cause.** [Only a receipt's position](../mended-edits.md) tells whether the record holds an edit. The receipts were in the part of the log that is lost. A first attempt at the new cluster counts as unanswered too.

This is the safe refusal. None of these was built:

| Option | Against |
|---|---|
| Compare the edit's time with the move's | A tablet's clock may be wrong, and the edit would then count twice |
| The leader remembers each record's last calls, and a move takes them along | It costs every upload, and a node's death, which begins the gap, also ends that memory |
| A move reads them from the history while a replica is behind | The history has no call ids, and each move would decode the log of the whole outage |
| Mark each edit on its record while a replica is behind | The first seconds, before that is noticed, leave every later edit in doubt |

Since 0.7.0 it is the rule: a call on a record that has moved since may be [parked](../park-after-restore.md).
