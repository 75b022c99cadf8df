# Requests meet a migration

- **Cases:** `old-session-misapplies-requests`, `broken-function-refuses-work`, `request-backlog-reads-as-zero`.
- **Found by:** Independent testers (models).
- **How it showed:** After a column went from `int` to `numeric`, 0.25 hours were booked as 0. Five seconds of a renamed column refused a technician's work for good. The status said "0 s behind" with requests over a minute old.
- **Cause:** The deciders kept their sessions, in which PL/pgSQL keeps the types that it first saw. Every lasting error counted as a verdict. The lag covered only rows.
- **Fix:** A decider takes a new session when the catalog changes. An error of the schema waits, the status gives it, and the office can run a refused request again. The lag covers every request without a verdict. [The design](../postgres-migrations.md) has the options and the cost.
- **Tests:** `TestAfterAMigrationARequestDoesWhatItWouldInANewSession`, `TestMigrationsThatCommitWhileARequestRunsAreHeeded`, `TestAMigrationThatIsUndoneLeavesNothingInASession`, `TestRequestsRaceWithMigrations`, `TestAMissingObjectOrGrantMakesRequestsWait`, `TestTheLagCountsRequestsThatHaveYetToBeTried`, `TestARefusedRequestCountsOnceWhoeverRunsItAgain`.
