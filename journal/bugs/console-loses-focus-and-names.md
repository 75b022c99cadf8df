# Small faults of the console

**Found by** an independent tester (a model).

**How it showed.** A device's attempts were not found in another letter case, an ended tablet still had `live` rows, a conflict said nothing of its record's move, focus and clicks were lost to a redraw, an idle map was dark red, and a name with outer spaces could not be typed (`console-cannot-type-spaced-name`).

**Cause.** Attempts went by the exact name. An amendment began a new attempt without ending the last. The page replaced elements regardless, and shaded rates that it showed as 0.

**Fix.** Names are folded, an amendment ends the attempt before it, the card names the region, a redraw waits for a click and hands the focus on, rates are rounded before shading, and quotes keep a name's spaces.

**Cost.** Devices whose names differ only in case share their list of attempts.

**Test.** The two tests in `internal/server/console/refusals_test.go` cover the letter case, the quotes and the focus after Apply. The rest has no test.
