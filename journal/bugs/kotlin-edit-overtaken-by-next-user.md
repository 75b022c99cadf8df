# Kotlin's and Swift's calls took effect out of order, and under the next user

**Found by** a model testing the other languages.

**How it showed.** Handlers on one thread each launched a call. Typing f, fu, fus, fuse left an earlier text in over a third of the rounds, and an edit just before `setUser` was often queued as the next user's.

**Cause.** The core orders calls as they reach it, and Kotlin switched to `Dispatchers.IO` first. Swift had the same mistake: an async method left the caller's actor before it began.

**Fix.** Kotlin starts every call on the caller's thread, before it first suspends. Its `attach` is now in turn, like TypeScript's, so a later call sees it.
Swift's writes take the caller's `isolation`, and start there. Its `attach` fixes its user and its place among the edits at once, but later calls do not wait for the copy: Swift's reads block threads of the small pool that the copy needs.
In both, a caller that is cancelled already begins nothing.

**Cost.** A request is encoded on the caller's thread, which may be the main one. In Kotlin, calls wait for an earlier `attach`, and up to two seconds for its stream. In Swift, an actor's `apply` switches threads, and a protocol or a method reference that names a write needs a wrapper, for the new parameter.

**Tests.** "calls that one thread begins take effect in that order, as the user of that moment" and "a coroutine that is cancelled already begins nothing" in Kotlin; `testWritesThatAnActorBeginsKeepTheirOrderAndTheirUser` in Swift. They are not in the conformance suite, whose drivers answer one step before they read the next.
