# A query gives two long integers as one

**Found by** a model testing the tablet library.

**How it showed.** `field()` gave two 20-digit numbers as 89000000000000000000.

**Cause.** It handed SQLite a double for an integer beyond 64 bits.

**Fix.** Such an integer comes as its text. The migration rebuilds each of the app's indexes that holds one.

**Cost.** In SQL, text sorts after every number, so such a value no longer compares as one without a `CAST`.

**Test.** `TestLongIntegersKeepTheirDigits`. It fails on 0.3.0.
