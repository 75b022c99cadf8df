# A gateway's answer ended `Live`

The cases are `gateways-error-ends-live`, `maintenance-page-ends-live` and `gateways-retry-after-ignored`.

**Found by** an independent tester (a model).

**How it showed.** One 429 with a `code` in its JSON, or one page with the status 200, ended `Live` on every connected tablet. A `Retry-After` of 20 s drew 19 handshakes in 8.

**Cause.** Any JSON with a `code` was taken for a node's refusal, and an unknown code is final. So was a reply that did not parse. Only a node's own JSON could ask for a wait.

**Fix.** An answer is a node's only if its status goes with its code, and for a sync only if a node refuses syncs with that code. Anything else is `unavailable`, as are HTML in answer to any request, and text where a frame should begin. `Retry-After` then sets the least pause, up to five minutes and the caller's patience. A proxy's 413 for a request that cannot be split still ends a `Sync`, but not `Live`.

| Rejected | Why |
|---|---|
| Retrying only unknown codes with 429 or 5xx | Gateways also answer 404 `not_found` and 403 `forbidden` while they are deployed |
| A header that marks a node's answers | Nodes of 0.6.0 send none |
| Counting a gateway's wait as `overloaded` | The tablet would not try its other addresses first |

**Left.** A gateway that answers 401 with the code `unauthorized` has refused the token in the cluster's own words, and is believed.

**Tests.** `TestAGatewaysAnswerNeverEndsLive`, `TestAProxysLimitOnSizeDoesNotEndLive`, `TestAGatewaysRetryAfterIsHeeded` and `TestAPageIsNoAnswerToAnyRequest`.
