# Live replies kept their requests uncounted

**Found by** a model testing the front of a node. Sixty live syncs, each with a need of 24 MiB, held a node of 512 MiB at 1,940 MiB.

**Cause.** Going live gave back all that the ticket held, while the session kept the decoded request.

**Fix.** After each round a live reply is charged for its request, token and headers, in units of the live budget. One device's large replies get an eighth of that. Packed lists of models and codecs are charged before they are decoded.
A need's bounds are cut at 2 KiB, which is longer than any key and so changes no answer. Refusing them would have held up the same request's uploads.

**Cost.** A walk over the request after each live round; not timed. A node holds fewer live replies if each has hundreds of cursors.

**At ten times the size,** in one run on a busy machine, 600 such requests of one token left the node at 98 MiB: 128 were answered and the rest cut off. From ten tokens at once, 533 were answered, and the node peaked at 462 MiB. The case allows 640.

**Test.** `TestLiveRepliesAreChargedForTheirRequests` (880 and 941 MiB before).
