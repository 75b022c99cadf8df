# Kotlin's attaches stalled behind calls on Dispatchers.IO

**Found by** a model testing the fix for [kotlin-edit-overtaken-by-next-user](kotlin-edit-overtaken-by-next-user.md), which caused it.

**How it showed.** With 64 or more calls under way on `Dispatchers.IO`, each earlier `attach` held up the tablet for two seconds, though its bytes were in memory. A hundred coroutines that each attached and edited took 75 s, and some gets lacked an earlier attach.

**Cause.** A caller on `Dispatchers.IO` blocked its thread in the core until its turn came. The `attach` that held the turn needed one of the same 64 threads to feed its file, and got none until the core's patience ran out.

**Fix.** The blocking path is gone: a call waits without a thread, from any dispatcher. A dispatcher of their own for files would have kept that path, but it also waited for a query's place, while open queries need such a thread for their next page.

**Cost.** A caller on `Dispatchers.IO` now switches threads for each call, as other callers did already. Kotlin's figures for a query, an edit and a `get` in docs/c.md were measured on the blocking path, and have not been measured again.

**Test.** "more calls on Dispatchers.IO than it has threads do not stall earlier attaches" in sdk/kotlin/test/Tests.kt.
