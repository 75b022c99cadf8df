# The simulator: sites, live tablets and the worst minute

**Problem.** The target moved to three sites, 150,000 connected tablets and the p99 wait in the worst minute. The simulator had no distances and no tablet that stayed.
