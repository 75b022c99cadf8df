# nginx could repeat the put of an id with dots

**Found by** a model checking what [an earlier fix](nginx-lets-console-through.md) had left.

**How it showed.** A put of the id `../../../../files/x` reached two nodes when the first died before its reply.

**Cause.** nginx chooses a location after resolving dots, and the one for files repeats requests.

**Fix.** That location passes on any request whose path, as sent, is not a file's, to the one that sends it once.

**Cost.** None.

**Test.** `TestNginxSendsAWriteOnlyOnce`.
