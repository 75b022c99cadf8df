# One expired certificate of three stopped every backup

**Found by** a model testing release 0.3.0.

**How it showed.** `backup` started again 57 times, and failed.

**Cause.** The node kept its links, and so its shards, though no new connection to it could be verified. A backup reads from leaders.

**Fix.** `Host.SetUnfit`: such a node hands over its shards and takes none, and `status` says why.

**Cost.** The other nodes lead more until it is renewed.

**Test.** `TestANodeWithAnExpiredCertificateIsNotReadyAndNoSpare` takes a backup, and fails without the fix.
