# A tablet that stayed connected through a rotation of the CA was shut out

**Found by** a model testing release 0.3.0.

**How it showed.** It got every change between the steps, and its next connection failed on an unknown authority. It missed new addresses likewise.

**Cause.** CAs and addresses travel only in a reply's `Hello`.

**Fix.** A live reply looks at the keys' generation and the addresses before each round, and every 16 s. If they have changed it ends with `unavailable`, within a further 3 s. A frame in mid-reply would not have reached tablets of 0.3.0.

**Cost.** Each live tablet reconnects once for each step of a rotation, and when a node joins or leaves.

**Test.** `TestALiveTabletLearnsANewCAAndKeepsItThroughAnErasure`, which fails without the fix.
