# A conflict named someone who had only moved the record

**Found by** a model testing release 0.3.0.

**How it showed.** `lost_writers` credited a field to whoever had changed the record's region or place.

**Cause.** Both are logged as a put of the whole record. The search kept that guess when it found no earlier change.

**Fix.** An arrival is never credited, nor a put that may only repeat a list that was appended to. The oldest put counts only if it is known to have created the record: the history is whole, or the type keeps previous values.

**Cost.** In a shard that has been trimmed, a value that dates from the record's creation has no writer, unless its type keeps previous values.

**Test.** `TestReview/writers`.
