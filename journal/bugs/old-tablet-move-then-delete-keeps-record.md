# A record that a 0.1.0 tablet moved and then deleted stayed in its source

**Found by** a model testing the upgrade. Releases 0.2.0 to 0.4.0 have it.

**How it showed.** Offline, a lone tablet moved a record south and deleted it there. After the sync the record was in the north, with the problem `impossible`.

**Cause.** The copy and its delete reach the target before the departure reaches the source. The guard did not tell a copy that had never arrived from one that its own maker had deleted.

**First fix, in 0.4.0.** The server noted each copy and who had deleted it, and took the departure for a plain delete if one device had done both. Any tombstone would not do: a rival may have deleted the copy as the spare one. Of 160 random stories of a lone tablet, 21 ended wrong before and 3 after, all with several moves.

**Fix.** [Two-step moves are gone](../old-programs.md). Converting the tablet's store makes each unanswered one a move that the server carries out, and the delete waits for it.

**Test.** `TestATabletOfTheFirstReleaseKeepsItsQueueUntilItsAppIsUpgraded`, with the real 0.1.0.
