# A restored store withdrew a saved call in silence

**Found by** an independent tester (a model).

**How it showed.** An add of 8 was saved after the store's backup. The restored store withdrew it and added 6, and 10 became 24 with no problem.

**Cause.** A withdrawal left no trace.

**Fix.** A call from before this opening leaves a stand-in, and waits on a shelf (`sqlstore/shelf.go`). If another copy has taken the stand-in's number, the call becomes a parked problem. The total is still 24, but its user is told.

**Rejected.** Refusing to withdraw such a call. A store cannot tell a restore from a restart.

**Cost.** One small upload for each such withdrawal. Its values stay in the store until that is answered.

A request to PostgreSQL needs no stand-in. It is parked if a verdict says that it has applied.

**Tests.** `TestAWithdrawnRequestThatAnotherCopyHasSentIsParked`, `TestAWithdrawnCallThatAnotherCopyHasSavedIsParked`.
