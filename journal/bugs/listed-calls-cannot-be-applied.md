# Some listed calls could never be applied

**Found by** an independent tester (a model), in release 0.6.0. Nothing was lost, but one refusal gave a false reason.

**`listed-calls-wait-in-a-circle`.** A call that is listed ahead of its turn holds up later calls on its record. With two shared tablets, each one's call held up the one that the other's was waiting for.
A call now passes another device's if that waits for it, through any others. Holding a call only behind its own device's would have been shorter, but one tablet's users may have tokens of their own.

**`listed-call-stuck-behind-dismissed-move`.** A call that was made behind a move is listed in the move's target, and the review looked for its records only from there.
It now follows such a record from the region in which the tablet saw it, once the move has left the list. It refuses if the id has been deleted there since.

**Test.** `TestTheOrderOfListedCalls`.
