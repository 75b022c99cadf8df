# A refused request vouches for its file

**Found by** the model that fixed [request-opens-removed-photo](request-opens-removed-photo.md), of which this is the rest.

**How it shows.** PostgreSQL refuses Ana's request with a photo. Ben learns its hash, and puts that into the same field of the same row. It opens.

**Cause.** Her request vouches for the file in that row, and the catalog does not know its verdict.

**Open.** Demanding that a record has had the file was not built. After a restore of both sides, honest requests name each other's photos before any is published, and those would [close for good](resent-request-closes-rows-photos.md). The connector would have to tell the catalog of refusals.
