# A restore that had formed its cluster could not be run again

**Found by** a model testing the operator's tools in release 0.3.0.

**How it showed.** The second run told the operator to start over, with no photo sent.

**Cause.** `Formed` was taken for finished.

**Fix.** `restore.json` says when all is done, and until then a second run goes on with the files. The old folders' logs are written before the cluster forms.

**Cost.** None.

**Tests.** `TestARestoreSendsFilesToAPortForOperatorsAndCanBeRunAgain`.
