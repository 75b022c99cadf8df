# The upgrade refuses a conditional request that either release alone applies

**Found by** an independent tester (a model).

**How it shows.** A node of 0.5.0 saves a request with a condition, whose row has gone to another region that its author reads too. The new connector decides it, and answers `forbidden`. The edit stays on its tablet as a problem, and applies when it is retried.

**Cause.** Only new leaders add the author's scopes to a request, and without them the connector allows a condition only in the edit's own region.

**Open.** Nothing has kept those scopes. To allow the condition would let a contractor guess a hidden column again, so the refusal is the safe side.
