# The independent testers' cases on 0.7.0

All 477 cases were played twice, eleven to thirteen at a time on six cores of a busy machine. The first pass was on 37be3f83, e45a9709 and 552c8766 as they came, and the second on 6286af21. None was left out.
**466 pass as they are written, and none of the other 11 is a regression.** Later commits, which include changes to the tablet's handling of forms and of calls after a restore, were not played.

The older cases that restore had `--hold-tablets=false` added, [as before](last-runs-0.6.0.md#the-cases-of-050s-bugs). No controls were played.

## Those that do not pass

| Case | Class | What a changed copy showed |
|---|---|---|
| `recover-fails-move-that-it-kept` | [Parked by design](park-after-restore.md) | Two adds of twelve are parked and listed. Once the office has applied them, each counts once |
| `second-restore-doubles-edit` | The same | The add is listed, and counts once after the review and a second restore |
| `large-edit-stops-tablet-after-restore` | The same | The call is listed after each restore, and applies. The tablet goes on syncing |
| `restore-reorders-edits-of-moved-record` | The same | All four calls are listed, but **were in the wrong order**. See below |
| `retry-after-upgrade-doubles-reviewed-add` | Needs nodes of 0.5.0 beside new ones | It passes if all nodes stop first |
| `shared-customer-leaves-first-crew` | [`init` refuses its configuration](postgres-schema.md) by design | It passes with a `place` for the customer |
| `erased-data-lingers`, `new-reader-sees-removed-fields`, `erased-phone-returns-in-request` | Fail for want of a command that erases a record | |
| `init-stops-requests` | Fails for want of a feature: a request waited 13 to 16 s | |
| `dotnet-null-reference-kills-app` | Cannot be set up without `dotnet`. It failed on 0.6.0 | |

## The list reversed a user's edits

A technician set an order to `started`, the office moved it, and she set it to `done`. After a restore both calls were parked, each in its own region. `office refused` printed them shard by shard, the later one first, and its text did not show when they were made.
Applying the list from the top left the order `started`, with no warning. The reason given, that the call "depends on a call that did not apply", was also false.

The command now sorts by the time at which each call was made, and prints that time. The reason says that the tablet has parked the call. `TestParkedCallsAreListedInTheOrderInWhichTheyWereMade` fails without that.
Three limits remain. `/v1/refused` still goes shard by shard, so a program must sort by `made`. The order trusts the tablet's clock. And the servers do not stop a reviewer who forces the later call first.

## Failures that were not the product's

| Case | What happened |
|---|---|
| `unused-models-swell-sync` | It had failed twice on 7700e704, and passed all five times here. 0.6.0 failed it two times of three, with the same figures: 15 kB and then 145 kB, where a pass has 80 kB twice. By those sizes, the first sync came before the table had a model, so the case's limit of five times that sync was too low even for two models |
| Twelve cases of the TypeScript package | In the first pass they built the package at once in one folder, and broke each other's builds. They passed once it was built |
| `long-live-silence-keeps-deleted-value` | It needs eleven minutes, and the first pass stopped it after under seven. It passed in the second |
| `geometrycollection-rejected` | Its port was taken in the second pass. It passed on another try, and in the first pass |
