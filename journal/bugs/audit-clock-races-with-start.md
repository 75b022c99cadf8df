# The audit log's clock was set while it was in use

**Found by** `TestServersHaveNoDataRace/13`, in a full run of CI on a loaded machine.

**How it showed.** The race detector stopped a node that got an operator's request while it was starting.

**Cause.** The node opens its port before it joins the cluster, and then gave the audit log the cluster's clock by writing a plain field.

**Fix.** The clock is stored atomically, as the function that shares entries already was. The log has no other field that is set after the port opens.

**Cost.** None.

**Test.** `TestTheAuditTakesTheClustersClockWhileItRecords`, which fails under the race detector with a plain field.
