# A node's clock that jumped refused valid tokens

**Found by** a model checking the promises on the test build. A jump of 100 days answered 401.

**Cause.** Expiry was judged by the node's own clock.

**Fix.** The verifier and the token library use the later bound of [the time of a majority](clock-jump-doubles-write.md). While clocks are in dispute with no majority, a token may thus still be refused early, but is never accepted late. A node whose clock is outside the certificates' dates still refuses those.

**Cost.** A few comparisons for each check of a token. Not measured.

**Test.** `TestOneWrongClockExpiresNoTokenAndNoKey`.
