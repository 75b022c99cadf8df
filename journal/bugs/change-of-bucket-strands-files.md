# A change of bucket stranded the files that were stored meanwhile

**Found by** a model testing attachments.

**How it showed.** The operator copied the objects and named the new bucket, as the manual said. Files that had arrived since the copy answered `unavailable`, and `status` said nothing.

**Cause.** The old bucket was forgotten at once, and the catalog did not say which bucket had an object.

**Fix.** The settings keep the former buckets, and a file's row has its bucket's number. A download tries the present bucket and then the file's own. Repairs hash an object that the operator has copied, or else copy it, and then change the number. `status --wait` waits for that. A node that stores a file before it has heard of the change causes another pass. A change of bucket is refused until every node runs this release.

**Stored data.** 0.3.0 kept no trace of the old bucket. Naming it again, and then the new one, brings stranded files over.

**Cost.** A change of name or endpoint reads every object once. The former buckets' keys stay in the settings.

**Test.** `TestChangeOfBucketBringsEveryFile`.
