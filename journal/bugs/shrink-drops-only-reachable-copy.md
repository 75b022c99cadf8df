# Shrinking gave up a live copy for one on a dead node

**Found by** a model testing the work towards 0.4.0.

**How it showed.** One node of three had just died, and a sound one was removed with `--fewer-copies`. Files on those two were gone.

**Cause.** A node that is down counts as a copy until `--dead-after`, and one copy had become enough.

**Fix.** For a file with a holder that is leaving, only copies that have answered count.

**Cost.** A drain copies more while another node is down.

**Tests.** `TestShrinkingCountsNoCopyOnANodeThatIsDown`.
