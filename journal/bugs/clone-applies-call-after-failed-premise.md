# A clone applied a call whose premise had failed

**Found by** a model that ran random restores and clones while checking [restore-forgets-guard-so-clone-doubles-edit](restore-forgets-guard-so-clone-doubles-edit.md).

**How it showed.** A shared store was cloned with Ana's conditional call queued, and Ben's append behind it. On the original hers failed, and his became the problem `aborted`. The clone parked hers and sent his, which applied. Retrying the problem would have doubled it.

**Cause.** What depended on a parked call was left to the server, which knows nothing of that dependence.

**Fix.** A parked create, move or condition takes with it the later unsent calls to its record that the other copy may have too (`sqlstore/park.go`). The first attempt took those to be the calls from before this opening, and the next random run showed the gap: a copy of an open store has newer ones too. They are parked when the store's claim is refused.

**Cost.** Those calls are parked also where the premise had applied, and the app has to look at them.

**Later.** This left [newer calls that still went](dependent-call-follows-parked-one.md).

**Test.** `TestCloneParksACallThatDependsOnAParkedOne` and `TestOriginalParksANewCallThatItsOpenCopyHasSeenFail`. Each fails without the fix.
