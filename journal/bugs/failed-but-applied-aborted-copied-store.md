# A cloned store called an edit aborted that the other copy had saved

**Found by** a model that played random stories on real stores.

**How it showed.** Both copies had a conditional edit and a later edit of its record, which the office then moved. One copy saved both. The other parked the first, and listed the second as `aborted`, so an app would apply it again.

**Cause.** Parking takes along the dependents that both copies share, but looked for them only in the premise's region. The premise had followed the record, and the dependent had not yet. It was left to the rule that rejects dependents.

**Fix.** Parking also finds the calls that are bound for that region.

**Cost.** None.

**Test.** `TestCloneParksAFollowerOfAParkedCondition`.
