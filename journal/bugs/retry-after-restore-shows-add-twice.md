# A retry showed its add twice

**Found by** an independent tester (a model), and the rest by the random stories (seed 8115599).

**How it showed.** A restore lost a saved add, which then failed. On the old copy, which held it, its second retry showed 10 hours for 5.

**Cause.** A retry takes from its failed call that the old copy holds it, but did not keep that for the next one.

**Fix.** It does.

**The same elsewhere.** A retry also showed on top of an unsaved put that carried its add, since reads knew only the marks that the server had. They now take a put's too.
A put that was made on such a read saved the item twice, once a later append had failed. It now leaves alone a sum with a `repeated` part, as it does one with a parked part.

**Cost.** None.

**Tests.** The stories `second-retry-shows-once-on-old-copy`, `retry-shows-once-behind-waiting-put` and `put-behind-repeated-append-saves-it-once`.
