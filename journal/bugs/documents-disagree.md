# Pages of the manual contradicted each other

**Found by** a model that listed the promises of release 0.3.0. It found twelve.

**Cause.** A summary left out a bound that the detailed page gave, or one word had two meanings.

| Pages | Settled |
|---|---|
| A clock jump costs only time; a wrong clock refuses tokens | In the product: see `clock-jump-refuses-token`. TLS still goes by each node's own clock |
| Uploads resume at the byte; behind nginx they start again | In the product for `curl` and other programs: the shipped file streams their files, up to 1 GiB where it refused over 64 MiB. The library repeats one piece, as the page now says. Its requests cannot be streamed, since nginx stops sending at the node's first heartbeat |
| Any minority of servers; a minority of each shard's copies | In words. The two agree up to six servers, and for crashes at any size. More than five copies of everything would end scaling out, so the README says that a larger cluster may lose any two |
| Any two of five may fail; a rebooted node waits | In words. That wait is what keeps an old disk from voting |
| When deleted values leave | P9 lists the two delays that it lacked |
| Receipts are never trimmed; they are dropped | They stay until their writer releases them. An idempotency key's seven days are the office's own bound |
| Version 2 is unavailable during an upgrade; tablets keep syncing | Only from 0.1.0 |
| A put gets `moved`; it gets `not_found` | The first is an upload's outcome, and the second a single request's status |
| Only `sync` uses the network | So does `fetch` |
| Three copies of a file; two | It depends on the shards' copies |
| Together or not at all; the others still apply | The first is of calls, the second of an office upload without `atomic`. The README's list of outcomes now covers parked edits |
| A revoked device gets nothing; it hands in its edits | It reads nothing, and the promise now names the handing in |

**Test.** `TestAnUploadThatIsCutBehindNginxResumes`, which fails with the earlier file. The rest is wording, and has none.
