# A record outside the needs was stale, or hidden, under a waiting edit

**Found by** the random stories, once their model demanded freshness again (seeds 1485 and 1882).

**How it showed.** Another user's edit kept a record in view after its group was dropped. It showed old values, also after its delete. If the office took it out of the needed places, it vanished with its edit.

**Cause.** Nothing fetched it.

**Fix.** While another user's edits wait, a sync also needs the places of edited records, within the tables that it needs. `Whereabouts` says where they now are.

**Cost.** Their groups stay on the tablet, unless its disk is short. Two more queries of the store in each sync.

**Other tables.** A record that others moved to a table which was not needed at all still vanished with its edit. A sync now asks after an edited record that has left its table.
If the token may read it where it is, that sync fetches its place once, and the row is then kept like one of a dropped need. Neither is refreshed: only needed records are promised to be fresh.

**Tests.** The stories `kept-record-*`, `TestAWaitingEditFollowsItsRecordOutOfTheNeededPlaces` and `TestAWaitingEditFollowsItsRecordToATableThatIsNotNeeded`.
