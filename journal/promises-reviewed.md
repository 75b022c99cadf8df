# The promises that 0.5.0 had narrowed

A model compared the manuals of 0.4.0 and 0.5.0, and listed the narrowed promises (1), the caveats that describe a loss, a wrong answer or a leak (2), and the contradictions (3). Another checked each item against the code of 0.6.0.
*Back* means that the manual says it again. *Fixed* is mostly the work of the entry or test that is named. The reasons under *stays* are by reading, and had no second reader unless [that page](second-reading.md) has them.

| Item | Subject | Outcome |
|---|---|---|
| 1.1, 2.1 | A machine restored with its memory | Fixed with `--vmclock`. Otherwise [a limit](bugs/restored-machine-passes-as-current.md) |
| 1.2 | A retried add may be parked | **Stays narrower.** It counts once. To tell in every case takes [a row for each call, for good](bugs/aborted-call-took-no-number.md). Parking keeps the edit, and `needless-problems` is open |
| 1.3 | It may wait for an absent user | **Stays narrower.** Only its author may send the unanswered upload before it |
| 1.4, 2.13, 3.3 | A listed call applied in part | Fixed: `TestAReviewInSeveralRegionsAppliesWholeOrNotAtAll` |
| 1.5, 2.5 | Settings too large to restore | Fixed: `TestSettingsLargerThanAnOperatorsRequestAreRestored`, `TestABackupThatNoRestoreWouldTakeIsAFailure` |
| 1.5 | A backup by hand: one moment for each region, and it starts again | Back: `TestBackupUnderLoadOutlivesItsSource`. The count of four is by reading |
| 1.5 | Its manifest comes last; outdated keys; each can be deleted | Back: `TestDamageIsRefused`, `TestABackupRefusesKeysFromBeforeARotation`, and the new `TestABackupOutlastsTheOneWithWhichItSharesAttachments` |
| 1.5 | `verify` needs no cluster, and checks references | Back: `TestATornBackupOfAnEarlierReleaseIsNoticedAndMended` |
| 1.5 | Tablets notice `release` within a minute | Back, by reading: a held one is told to return in 15 s |
| 1.6, O11, 3.13 | Revisions after a delete | **Stays narrower.** A create that races a delete in another shard has no order with it. The pages agree on "acknowledged or seen", and 0.5.0's changelog is left as it was |
| 1.7 | A silent machine after 1.8 s | **Stays narrower.** At 0.7 s [load caused elections](bugs/load-causes-elections.md). The other times were measurements |
| 1.8 | A large call or a stalled move holds up no other | Back: `TestLargeEditResumesAndHoldsUpNothing`, `TestStalledMoveHoldsUpOnlyWhatDependsOnIt` |
| 1.8 | `Sync` goes first under `Live` | Back: `TestLive` |
| 1.8 | A create behind a failed delete follows none | **Stays narrower.** Its author meant a new record, and it would land on the old one |
| 1.9 | `outcome_unknown`; waiting for older nodes | The first **stays narrower,** since a guess would double or lose the edit. The second needs nodes that are older than the library |
| 1.10 | Two spellings; coordinates that are not degrees | Back: the new `TestOneFilesTwoSpellingsAreOneNameInEitherOrder`, and `internal/bulk/exporter/geojson_test.go` |
| 1.10 | `--dry-run` misses rewritten cells | Stays. It asks no server, and the real run rejects them |
| 1.11, 3.6 | A site with half of the votes | Fixed: `TestAnySiteMayBeLostWhileReplicasMoveWithinOne` |
| 1.12 | Small limits | The feed's share and the balancer's timeout **stay.** C's `index` now blocks less, and failed conditions were never listed |
| U1, U6, E9, O10, I8, I12, K12, N1, T18 | Narrowed with a reason or a step | **Stay,** as 0.5.0's changelog has them |
| S4, 2.10 | An erase covers other letter cases, and a user's tablets | Stays. An exact match would miss a stolen tablet in silence, and a token without a device claim names none. Unsent work is handed in first |
| Left the list | Past failures without a cause | `unreplayed-failures` is a known issue again. The [records of the others](bugs/unrepeated-record-violations.md) are gone, so nothing can be proven |
| Left the list | Returning tablets stall others; B9 | Not measured again. The manual still gives the worse figure, as of 0.3.0 |
| Left the list | Bugs of earlier releases | The imports' are known issues again, with scripts. See [the rest](bugs/left-by-earlier-releases.md) |
| Cut | A busy region's neighbours; a split acts once | Back: `TestASlowRegionMakesWayForItsNeighbour`, `TestAnOrderActsOnceAcrossCrashes` |
| Cut | An idle group costs nothing; builds take half of the cores | Back, by the cost model's design note and the router's semaphore. Neither has a test |
| Cut | What an upload repeats; copies are read through; an id does not wait for the grace | Back: `TestLosingTheReceivingNodeRepeatsLittle`, `TestPowerCutAtEveryWriteKeepsStoredFilesAndOnlySoundBytesOfUploads`, `TestDamagedBytesAreNeverServed`, `TestADeletedRecordsIDLeavesTheRowsOfItsFiles` |
| Cut | A second connection; slow links; a wrong clock; failed repairs | Back: `TestFrozenNodeCostsUnderASecond`, `TestSlowLinkIsNoReasonToLeaveANode`, `TestWrongClockIsNamed`, `TestLiveGivesUpATableThatKeepsFailingItsDigest` |
| Cut | Changing `--user-claim` doubles no edit | Back: the new `TestChangingTheUserClaimDoublesNoEdit`. It fails only if receipts go by the user *and* a writer's number loses its first owner, so two things guard it |
| Cut | A rule says why; the rejects' encoding; `--out` | Back: `TestRulesSeeTheChangeAndItsWriter`, `TestARejectsFileIsReadByTheSameFlags`, and the new `TestATabletsProfileHoldsNoOperatorCredential` |
| Cut | A mirror's newer row; `/v1/find` | Back: `mirror_test.go` and `find_test.go` in `internal/server/office` |
| Cut | A torn tail is dropped | Left out. It is how P1 holds through a power cut |
| Cut | Warnings: an expired token's reply, a third node's reboot, a node that is down, the number 0, other headers, guarding a backup | Back. That of certificates' dates is [no longer true](bugs/wrong-clock-refuses-certificates.md) |
| Cut | Targets and results | The bindings' goal is back, and the two scenarios are listed as not measured. The README's comparison is the later measurement |
| 2.2 | Tablets return before the office | Fixed: they are held by default. Edits that are offered again still apply in the order of return, and a conflict keeps what one replaces |
| 2.3, 3.2 | An old backup | Fixed by a refusal: `TestARestoreRefusesABackupThatIsOlderThanTabletsKeepEdits`. What no backup or tablet has cannot come back, so the promise's heading now says what its text did |
| 2.4 | Old nodes after a restore | Fixed: `TestNoTabletIsLetInWhileTheOldClusterRuns`. [The rest](bugs/unaware-old-node-saves-writes.md) is partly a limit and partly open |
| 2.5 | Backups share damage | Stays. A file is checked before it is linked, and backups in separate parent folders share nothing |
| 2.6, 3.1 | A browser deletes the store | Stays, and is now in the README and the promises. No page can prevent it, and `persistent()` tells the app. To refuse edits without that would stop every app that is not installed |
| 2.7, 2.21, 3.4 | The guide's function | Fixed: `TestTheGuidesFunctionIsSafeToCopy`, `TestAConditionTellsNothingOfAColumnThatIsHiddenFromItsAuthor`. The promises cover the connector, and `resync` refuses to lose requests. Conditions stay the function's, which alone knows what a request does to which rows |
| 2.7 | `max_slot_wal_keep_size` | Stays. It governs all of the server's slots, and takes a superuser. A refusal would meet every database with PostgreSQL's defaults. Two alerts watch the slot |
| 2.8 | nginx's defaults repeat a write | Stays. Without a key, a repeat is the same bytes as a new write. To demand keys would break every plain `PUT`. The shipped file is safe: `TestNginxSendsAWriteOnlyOnce` |
| 2.9 | Revocations that only lost disks knew | `restore` and `recover` refuse without evidence. What nothing has kept cannot be known |
| 2.11, 3.17 | The wrong author | Fixed: `TestEditsWithoutAnAuthorAreNotTheOnlyUsers` |
| 2.12 | Doubles | Fixed by [ids for life](call-ids-for-life.md). A parked edit's first retry is the user's decision, and 0.1.0's half move ends as a problem |
| 2.14 | `--at` brings a tablet's mistake back | Fixed: `TestATabletsMistakeStaysUndoneIfItIsNamedForReview` |
| 2.15 | A consumer's wider scopes | [Fixed here](bugs/widened-consumer-skips-changes.md), by a refusal. [A reader's own cursor](bugs/own-cursor-skips-newly-readable.md) too |
| 2.15 | Paged lists | Stays. The server keeps nothing between pages, and refusing after each change of place would never let a busy table be listed. `office list` and `export` are exact |
| 2.16 | Imports | Deletes under 0.2.0 are open. `11.0` is how real files spell `11`: a second such row that differs is rejected, and `--verbatim` keeps them apart |
| 2.16 | No search under `--region` | Stays, **though a refusal exists.** It would reject the new rows of every district whose file numbers from 1. `--ids unique` searches |
| 2.17 | The reviewer as author | Fixed: `TestAReviewedRequestKeepsItsAuthorAndStaysListedUntilItHasApplied`. An absent user has no token to vouch for a hand-in |
| 2.18, 3.9 | Requests shown twice, or not again | The first is the known issue `copied-process-counts-request-twice`. The second is [fixed](bugs/old-request-not-shown-after-restore.md) |
| 2.19 | Both regions or neither; bad rows; Swift's literals | Stay. Regions have no common order. A bad row that stayed would be stale, perhaps with its former crew. Swift rounds a literal before the library sees it |
| 2.20 | Removed values in the log | Stays. All readers of a table share its log, and a trim at each withdrawal would expire every cursor in the cluster |
| 2.22 | A renamed user | [The command now fails](bugs/unseen-renamed-user-escapes-revocation.md) |
| 2.23, 3.14 | What a tablet keeps | Users read only their scopes, but for `user-without-token-reads-whole-copy`. A revoked tablet keeps its copy, as the promise now says, since it may hold unsent work. An expired token proves no sender for a hand-in, and only the app can keep a key |
| 2.24 | Backups in the clear | Stays, with its warning back. A lost key would otherwise lose every record. Nothing runs that could prune a stopped backup, as P9 now says |
| 2.25 | Operators' routes; write-only tokens; an old folder | The routes need their credential on any port. The second is open. The third is [refused while any node answers](bugs/renew-in-old-folder-revives-credential.md) |
| 3.5 | Forks | The pages agree, and the promises name the mark that is rolled back |
| 3.7, 3.8 | `recover` doubles a record; a hash opens a file | Fixed: [the move](bugs/recover-doubles-old-move.md) and [the file](bugs/request-opens-rows-hidden-file.md) |
| 3.9 | Elections under load; rows stop for all regions | Fixed: `TestWritesToALiveCrowdCauseNoElection`, `TestRowsAndVerdictsGoOnWithoutAMajorityOfTheWitnesses` |
| 3.10 | Connected tablets | The sizing guide now says how many have run, and that the rest poll |
| 3.11 | P9's exceptions | The list now has requests, a node that is down and other backups, and the README points to it. Requests make it **narrower,** and remain the known issue `requests-keep-deleted-row` |
| 3.12 | Clocks | [Any number may jump](ages.md), and the sentence about a minority is gone |
| 3.15 | TLS | The security page names the plain port of `grouplog dev` |
| 3.16, 3.18 | The README on tests and retries | Already mended |
| 3.20 | Open bugs without a script | Each of rank 2 has one. A few of rank 3, in italics, still have none |
| B7 | Device processes | The simulator's page says one in a hundred |
| B1, B8, B10 | Figures | Not measured again. Each says of which release it is |
| B11 to B13 | The brief's promises | Their bounds are on the promises' page, and what reads show wrongly is in the known issues. The report of a gap [has a likely cause](bugs/connected-day-violations.md) in the audit |
