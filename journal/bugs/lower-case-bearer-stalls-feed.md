# `bearer` in lower case stalled the feed

**Found by** a model testing release 0.3.0.

**How it showed.** The feed, tables and lists answered 503 for ever.

**Cause.** The header was parsed a second time, by exact case.

**Fix.** Both use `auth.Bearer`.

**Test.** `TestReview/bearer`.
