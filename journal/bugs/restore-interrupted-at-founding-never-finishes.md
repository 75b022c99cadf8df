# A restore or init that was killed at its commit could not be run again

**Found by** a model testing restores.

**How it showed.** Each further run said that a node was already part of a formed cluster. The cluster served, without its attachments.

**Cause.** The folder noted that the cluster was formed only after the commit, and the next run believed the folder.

**Fix.** The folder notes `committing` first. A run of `restore`, `init` or `dev` that finds this asks the nodes before it saves anything, so a late `--revoked` is refused and not lost. Any node of that cluster and epoch that is formed settles it. If all are still prepared, the run goes on as usual. If none is formed and one has been emptied, it asks for a new folder, since a second history could otherwise begin under the same epoch.

**What was weighed.** Taking a node's refusal for success comes too late: by then the run has saved its options, and logged a first state that the cluster does not have.

**Cost.** One more write of the folder, and a new member in `authority.json`. A folder that an earlier release left in this state has no such note; `grouplog files restore` finishes its attachments.

**Tests.** `TestARestoreThatIsKilledAtItsCommitCanBeRunAgain` and `TestAnInitThatIsKilledAtItsCommitCanBeRunAgain`, which fail without the fix.
