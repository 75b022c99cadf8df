# A node that stalled for three seconds failed an operator's import

**Found by** a model, when `TestALargeFileIsCheckedForRowsThatChangedRegion` failed once on an overloaded machine.

**How it showed.** The import ended at once with nothing written, though it should try for two minutes. The test had discarded the message, and 19 more runs passed. Pausing a real node for 7 s gave the same symptom three times in three, so the match is likely, and not proven.

**Cause.** An operator's command first asks for a token. A 503 was retried, but a timeout was not.

**Fix.** A timeout counts as `unavailable`, for `export`, `office` and the connector too. A closed port still fails at once.

**Cost.** With an address that drops packets, such a command fails only when its patience ends.

**Test.** `TestACommandWaitsForItsTokenFromAStalledNodeButNotFromAClosedPort`.
