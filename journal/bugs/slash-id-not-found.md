# The office could not reach a name that is one slash

**Found by** a model testing release 0.3.0.

**How it showed.** `office get` answered `not_found` for a record with the id `/`. So it did for such a region or type, and for the record's files.

**Cause.** `http.ServeMux` takes a segment that decodes to `/` for a trailing slash.

**Fix.** A path that matches no route is routed again with such segments respelled, and `wire.PathName` reads them back. Refusing the name would have left stored records out of reach.

**Cost.** None.

**Test.** `TestInterface/names`, which fails without the fix.
