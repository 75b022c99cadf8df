# nginx let operators' paths through

**Found by** a model testing release 0.3.0 behind load balancers.

**How it showed.** `/console/..%2F` on the public address reached the operator's guard.

**Cause.** nginx matched the path after resolving its dots, and passed it on as it came.

**Fix.** It lets through only the tablets' and the office's prefixes, tested on the path as sent.

**Not covered.** nginx itself answers 400 to an id with enough `../` to climb above the root: six for a record, so `../..` works. It does so while it parses the request line, before any setting applies. `POST /v1/uploads` and lists reach such a record.

**Test.** `TestPromisesHoldBehindLoadBalancers`.
