# A saved write was answered 401

**Found by** a model testing release 0.3.0.

**How it showed.** A key was retired while programs wrote. Some requests that were refused as `unauthorized` had applied.

**Cause.** The end of the token's watch replaced whatever the handler returned.

**Fix.** Once a write has been handed on, it is answered `unavailable`, which leaves the outcome open. The receipt is withheld, since it may hold values.

**Test.** `TestReview/revoked_writers`.
