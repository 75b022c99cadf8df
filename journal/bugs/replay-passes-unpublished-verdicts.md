# A replay passed requests whose verdicts were never published

A restored database replays its lost requests by the turns in their verdicts. But verdicts go to many shards at once, and some wait for bulk or for an outage.
If PostgreSQL died meanwhile, the cluster had later verdicts and lacked earlier ones. Those requests then ran last, so a request whose tablet had been told that it applied could give another result.
A refusal that was never published could also apply at its new place.

**Cause.** The order was recorded only in records that arrive in no order.

| Option | |
|---|---|
| Publish verdicts in the order of their turns | One write at a time across all shards, and none may pass bulk |
| Each verdict names the request before it | Two missing in a row break the chain. `resync` could then only stop, after most failures under load, and the operator could do nothing but accept |
| Read the turns from `grouplog.request` before each batch | It needs an index on `turn`, written under the lock that bounds the rate |
| **Take the turns from the stream, and send them among the rows** | Chosen. Verdicts already wait for all earlier rows, so there is no further round trip. A request takes 25 bytes, for `keep_days` |

**Fix.** `turns.go`. The notes of one hour go to one region, so they arrive in order. `resync` notes every kept request, since its new slot does not tell of them.
A note says whether the request applied. One that did must apply again, and a refused one is decided again in its turn.

What is left: requests that no note has reached run by their arrival. No later request has a verdict then, so no tablet was told of an order. Requests that 0.6.0 decided have no notes.

The independent tester's load that had found this was played again, with its seed and faults and five more: 21,555 requests and four replays. No request that kept its turn gave another result, and its model found none out of order.
That script still exited 1. It wants a record with a problem to be `synced`, which its author had corrected elsewhere. And on an overloaded machine the backlog outlasted its 150 s, and it counted two requests fewer as sent than were decided, probably since it stops counting 1.5 s after the load.

`TestAReplayPassesNoRequestWhoseVerdictWasNeverPublished`, `TestAnUnpublishedRefusalKeepsItsTurn`.
