# transaction-timeout-stops-stream

- **Found by:** An independent tester (a model).
- **How it showed:** With a `transaction_timeout`, one bulk update stopped all publishing for good.
- **Cause:** PostgreSQL streams a transaction inside one of its own. The [earlier fix](transaction-timeout-stops-requests.md) had left out the stream's connections.
- **Fix:** They get all of the connector's settings, which also turn off the limits on statements and locks.
- **Cost:** None.
- **Test:** `TestTheDatabasesTimeoutsEndNoStream`, with version 17 or later on the PATH.
