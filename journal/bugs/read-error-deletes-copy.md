# One read error deleted a sound copy

**Found by** a model reading the code of release 0.3.0.

**How it showed.** It was a lead. A test with an injected EIO confirmed it.

**Cause.** A check took EIO for damage, and deleted the file even if it was the last copy.

**Fix.** A copy that cannot be read stays. It counts as no copy, so it is replaced, and it is read again whenever it is asked about. Only two readings that find the same wrong bytes delete one.

**Cost.** A damaged file is read twice. The doubt is kept in memory, so after a restart the next reading finds it again.

**Tests.** `TestAPassingReadErrorDeletesNothing`.
