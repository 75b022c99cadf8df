# shared-customer-leaves-first-crew

- **Found by:** An independent tester (a model), in a pilot: one crew lacked the customer for 107 of 668 orders.
- **How it showed:** A crew lost its order's customer when another crew of the district got an order of that customer.
- **Cause:** A record has one place in a region, and a related row could only take its parent's.
- **Fix:** A related section can have a `place` of its own, which the guide uses for customers. Without one, `check` still names the row, and now gives that remedy. [The design](../postgres-schema.md#a-row-that-crews-share) has the other options.
- **Cost:** Each crew holds the customers of all the district's open orders, unless the place divides them.
- **Test:** `TestCrewsShareARelatedRowThatHasAPlaceOfItsOwn`.
