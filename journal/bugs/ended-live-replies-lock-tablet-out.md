# Behind HAProxy, a tablet's closed live replies locked it out

**Found by** an independent tester (a model).

**How it showed.** With a `LiveSilence` of 30 minutes, 128 changes of need used up the device's share of a node, which then refused it until the next heartbeats.

**Cause.** Behind a proxy that ends TLS each change opens a new reply. HAProxy passed the close of the last one on only when a write to it failed.

**Fix.** `option abortonclose` in the defaults of `deploy/haproxy.cfg`. A link that drops without a word leaves its reply open behind any balancer, or none. So once a device's live replies take three quarters of its share, a new one ends the oldest.

**Rejected.** Ending the last one at each new one. Several stores or tabs may have one device's token, and would end each other's by turns.

**Tests.** `TestPromisesHoldBehindLoadBalancers`, for each shipped file, and `TestLiveRepliesOnDeadLinksDoNotLockTheirDeviceOut`.
