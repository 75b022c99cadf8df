# One stalled request to the bucket hung syncs and repairs

**Found by** a model testing attachments.

**How it showed.** One PUT stopped being read while its connection stayed open. The tablet's sync and `status --wait` never ended.

**Cause.** The S3 library limits only the wait for a reply's head, from when the body has been sent.

**Fix.** The limit is now on the connection, so it covers uploads, downloads, listings and deletions alike: 20 s without a byte taken, or a minute without one received (`stall.go`). The library then repeats the request.

**Also.** An empty file went to an `http://` bucket without a `Content-Length`, which S3 refuses. It is now sent without the chunked signature.

**Cost.** None while the bucket works.

**Tests.** `TestStalledRequestToABucketIsRepeated`, `TestEmptyFileGoesToABucket`.
