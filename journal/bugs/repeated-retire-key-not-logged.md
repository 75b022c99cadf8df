# A retired key was left out of the access log

**Found by** a model testing the core of release 0.3.0.

**How it showed.** A node died before it answered, the next said that there was no such key, and a restore brought the key back.

**Cause.** The route was not safe to repeat, and the log was written only afterwards, and not for a refusal.

**Fix.** The cluster remembers retired ids. The command logs each call before it makes it, and then its outcome. A repeated `rotate-key` still adds two keys, which withdraws nothing.

**Cost.** One more fsync for each such command.

**Tests.** `TestRetiringAKeyCanBeRepeated`, `TestTheAccessLogHasACallWhoseCommandDied`.
