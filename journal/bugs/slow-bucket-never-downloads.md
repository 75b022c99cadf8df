# No download ended while the bucket took 0.7 s to answer

**Found by** a model testing attachments.

**How it showed.** A plain HTTP client had the photo in 1.4 s. A tablet gave up each attempt after 1.25 s, on each node in turn, for good.

**Cause.** A download's reply has no heartbeats, so a node that waited for its bucket sounded frozen, and the limit never grew. The node also asked the bucket twice.

**Fix.** After two silences in a row, `Download` waits 4 s longer, then 16 s, then a minute, for the head and within the body. That covers slow disks and a slow catalog too. The node asks the bucket once.

**Not chosen.** Heartbeats as interim responses, which earlier tablets and some proxies take for the answer.

**Cost.** With a bucket that takes over a second, each download first wastes two attempts. A 0.3.0 tablet gains only the saved request.

**Test.** `TestDownloadWaitsForASlowBucket`.
