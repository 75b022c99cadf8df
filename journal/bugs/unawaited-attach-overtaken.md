# Later edits overtook an `attach` that was not awaited

**Found by** a model testing attachments and the bindings.

**How it showed.** In TypeScript, a photo that had been removed or retaken during its copy was what the server ended with.

**Cause.** `addFile` took no turn, and its patch was applied after the last byte, as whoever was signed in then.

**Fix.** In every language an attach now counts as of its call: it keeps that user, and its patch is left out if a later call has edited the field or deleted the record. A later put without the field does not count, since its caller has not seen the file.
In TypeScript, later calls also wait for it. Bytes are handed over at once, so even the `Sync` forms can wait.
Waiting for a stream without limit was rejected: a stream may itself await the tablet, or need the thread that a `Sync` form blocks, and either would hang. So a stream steps aside for those forms, and after two seconds of waiting for the app.

**Cost.** In TypeScript, calls wait for an attach's copy, and content that is given as bytes is in memory twice until it is stored.

**Tests.** The conformance case `slow-attach`, `TestAnAttachThatEndsLateKeepsItsPlaceAndItsUser`, and two in `sdk/typescript/test/client.test.ts`.
