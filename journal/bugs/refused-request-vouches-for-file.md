# A refused request vouches for its file

**Found by** the model that fixed [request-opens-removed-photo](request-opens-removed-photo.md), of which this is the rest.

**How it showed.** PostgreSQL refuses Ana's request with a photo. Ben learns its hash, and puts that into the same field of the same row. It opens.

**Cause.** Her request vouches for the file in that row, and the catalog does not know its verdict.

**Fix.** The catalog notes each request's verdict id beside its references. When a request is all that vouches for a file, it reads that verdict, which must say that the request has applied. A request of 0.6.0 has no such note, and vouches as before.

**Weighed.** To demand that a record has had the file. After a restore of both sides, honest requests name each other's photos before any is published, and those would [close for good](resent-request-closes-rows-photos.md).
To have the connector tell the catalog of refusals: a request would vouch until it had, and the verdicts are in the cluster already.

**Cost.** One row of the catalog for each file in each edit of a request.

**Test.** `TestARequestVouchesForItsFileOnlyIfItHasApplied`.
