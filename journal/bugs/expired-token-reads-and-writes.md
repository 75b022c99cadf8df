# An expired token read and wrote through a request that it kept open

**Found by** a model testing the front of a node. It sent an upload a byte at a time, and finished 14 s after the token's expiry. The edit was saved, and the reply held a newer record.

**Cause.** Expiry was checked when the headers arrived, and between live rounds. But the client decides when its body ends, and by reading slowly, when later tables are planned.

**Fix.** `Grant.CheckExpiry` runs when an upload has arrived, just before each call to a leader, and before each plan of tables. A download that was planned in time still finishes.
The JSON interface checks once a body has arrived and after a read that may have waited. A file's upload takes no byte after the expiry; it is refused as `unavailable`, since released tablets renew a token only after a 401, which the retry gets.

The same sweep found that a provider's token could have the subject `\0operator`, the files service's name for the operator. Names that begin with NUL are now refused.

**Cost.** A reading of the clock for each upload and each plan; not measured. A sync that straddles an expiry is repeated with a new token.

**Tests.** `TestARequestThatOutlastsItsTokenReadsAndWritesNothing` and `TestNoTokenHasOneOfTheServersOwnNames`.
