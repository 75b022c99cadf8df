# nginx sent a put again, over a later edit

**Found by** a model testing release 0.3.0 behind load balancers.

**How it showed.** A node died between a put's commit and its reply. nginx sent the put to the next node, which wiped a clerk's patch.

**Cause.** nginx holds PUT and DELETE safe to repeat, and has no setting against that alone.

**Fix.** `deploy/nginx.conf` sends those two methods through a location without `proxy_next_upstream`. They get one more try only if no connection was made.

**Rejected.** Adding an `Idempotency-Key` in nginx: consumers' routes take none, and it would hide a script's empty key.

**Cost.** Such a write gets 502 when its node dies, or when both tries meet dead nodes.

**Test.** `TestNginxSendsAWriteOnlyOnce`.
