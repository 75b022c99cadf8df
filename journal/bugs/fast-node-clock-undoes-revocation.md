# A fast clock put a reinstatement after a later revocation

**Found by** a model testing the core of release 0.3.0.

**How it showed.** The restored cluster accepted a device that every node's files had as revoked.

**Cause.** Audit entries were sorted by the serving nodes' clocks.

**Fix.** Each entry has its position in the meta shard. See [the design](../access-after-a-restore.md).

**Cost.** A reinstatement takes one more barrier.

**Tests.** `TestNoClockOrdersChangesOfAccess`.
