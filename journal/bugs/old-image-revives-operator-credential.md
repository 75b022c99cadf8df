# A machine from an old image accepted the retired operator credential

**Found by** a model testing the core of release 0.3.0.

**How it showed.** The node rebuilt, `status` was clean, and the retired credential issued a token for everything.

**Cause.** A node knew the credentials only from its own identity file.

**Fix.** The setting `cluster/trust` holds the credentials' hashes and the CAs of the latest generation that any node has loaded, and a node with an earlier file goes by it. After a start, routes that give out or change anything in the cluster wait for the first contact with a majority. `status` names the old file. Until that contact the old credential still opens status, metrics, the audit log, profiles, `trust-disk` and `declare-absent`, which must work without a quorum.

The first attempt shared a new generation up to two seconds after `certs wait` had ended, and the test got a token in that gap. A node now reports a generation only once it is shared.

**Cost.** One write to the meta shard for each generation, and `certs wait` needs a quorum.

**Tests.** `TestANodeWithAnOldIdentityFileRefusesTheRetiredCredential`.
