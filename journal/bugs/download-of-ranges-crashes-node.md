# A download of several ranges crashed its node

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** A client asked for 300 ranges and hung up. The node panicked.

**Cause.** For several ranges, `http.ServeContent` reads on a goroutine that outlives the handler, which had closed the content.

**Fix.** A request for several ranges gets the whole file, as HTTP allows. The operator's route shares the code.

**Cost.** No multipart replies. No client of the project asked for them.

**Tests.** `TestPlainHTTPAndItsLimits`.
