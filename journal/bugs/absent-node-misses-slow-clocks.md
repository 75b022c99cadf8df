# A node that was down while the other clocks were slow forgets fresh keys

**Found by** an independent tester (a model), in the fix of [clock-jump-doubles-write](clock-jump-doubles-write.md).

**How it showed.** Two nodes ran nine days slow and took a keyed add. With all clocks right and the third node leading, the repeated add counted again.

**Cause.** A node takes no peer's timeline that has a jump during its absence, and its own lacks the dip. A pause or a partition hid a dip in the same way.

**Fix.** Nodes pass on their *dips*, the periods in which the cluster's time was below what it had shown before (`control/cluster/dips.go`). A peer whose clock has gone unread for 3 s is asked for them before it counts again. Nothing expires on a node until it follows half of the clocks, its own included.

**Rejected.** The lower of both timelines, which spreads one node's absence to the others and so delays erasure. Writing a peer's dips into the timeline itself: each restart would add a shifted copy. So a dip has a name.

**Cost.** A node that has just started, or cannot read its peers' clocks, expires nothing by age. One more call to each peer after such a lapse. Four numbers for each dip, up to 64, in `timeline.json`.

**Tests.** `TestANodeThatHasMissedSlowClocksExpiresNoKey`, which fails without the fix, `TestNoAbsenceAndNoJumpMakesAStampOlder` and `TestAPeersAbsenceDelaysNothingAfterADip`.
