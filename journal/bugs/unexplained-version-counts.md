# One run during the work on 0.2.0 had wrong counts of versions

**Found by** the simulator's audit, in one saturated run. Its commit and its log were not kept.

**Cause.** For a stretch of that work the audit was behind the product. From `7a8ff65` a tablet sent each edit as a call, which makes a version of its own. Until `fd98621` the audit still expected one version for each upload.
Replayed with `sim run scenarios/shift-change.toml --scale 0.002 --window 20s --no-faults`, the commit before that one (`84ca142`) gives 1,637 violations such as "group 10 is at version 28, but the uploads since tablet 70 saw it make 27", and `fd98621` gives none.
That fits the report: counts only, in the middle of the work, and never again. That the run was on one of those commits is an inference.

**Under saturation today.** 6,000 tablets with edits arrived in 4 s at five servers that shared one core, and the last finished at 36 s. Three such runs had no violation. The count of shed requests was not read.

**Fix.** None was needed beyond `fd98621`.

**Test.** The audit runs in every scenario of CI, and `audit_test.go` plants a doubled upload.
