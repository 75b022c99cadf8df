# A rule takes one user for another

**Found by** a model testing access.

**How it showed.** With a numeric claim of 19 digits, a rule refused the user's own order and allowed another's.

**Cause.** Claims passed through `float64`.

**Fix.** The token's parser keeps numbers as text.

**Cost.** A node of 0.3.0 that takes the request still rounds.

**Test.** `TestLongClaimsKeepTheirDigits`. It fails without the fix.
