# Replacing a node abandoned the files that only it had

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** The old node restarted during `node replace`. The command ended, and shut out the only copy of 2,500 files.

**Cause.** A file whose holders were away counted as lost, and a drain waited only for files that were due.

**Fix.** Repairs note which holders of an unreachable file have not denied having it. Draining such a node waits, as does `status --wait`. A drain also waits while a shard has no leader to report its files, or one that is just arriving or leaving: the test found that race in 2 of 10 runs. `node remove --abandon-files` gives them up.

**Cost.** Removing a dead node that had an only copy takes a restore or the flag. A leader of 0.3.0 does not report these files.

**Tests.** `TestDrainingWaitsForANodeThatIsAwayWithTheOnlyCopy`.
