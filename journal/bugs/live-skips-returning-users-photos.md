# Under `Live`, a returning user's photos stayed queued

**Found by** a model testing attachments and the bindings.

**How it showed.** Ana's photo waited while Ben was signed in, and went on waiting when she was back.

**Cause.** A change of user did not wake the loop that moves files.

**Fix.** Each new token wakes it.

**Cost.** One look through the files for each new token.

**Tests.** `TestLiveSendsThePhotosOfAUserWhoReturns`.
