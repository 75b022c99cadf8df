# A tablet that went silent inside an upload was never dropped

**Found by** a model testing overload.

**How it showed.** A tablet stopped in the middle of an upload and left its connection open. After 90 s it still held its request. The promise is 45 s.

**Cause.** A socket has one count of bytes for both directions, and any change resets its silence. The kernel took the node's own heartbeats whether or not anybody read them.

**Fix.** While a request waits for its body, writes as small as a heartbeat do not count. Larger ones do, so a tablet that is reading a reply meanwhile is not taken for silent or slow.

**Cost.** One more atomic read for each small write.

**Test.** `TestHeartbeatsDoNotKeepASilentUploader`.
