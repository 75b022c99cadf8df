# During a rolling upgrade from 0.3.0, an import doubles records that have once moved

**Open.** Found by a model testing this release's fixes. No fix has been tried; this is its report.

**Kind.** Wrong data, silently (status 0). New in ab0a322.

**Promise.** I8 (`--ids unique` moves the record), U1, O5 (`/v1/find` says which regions have an id).

**Trigger.** Five nodes, three copies; two nodes upgraded. Records moved east to west under 0.3.0, and are at rest. The nightly file (importer of 0.3.0, through an upgraded node) names a third region.

**Got.** `40 written, 34 moved, 0 rejected`, status 0, and 6 to 11 of 40 records exist in both west and north, for good. `/v1/find` lists the same region and id twice. **Expected** 40 moved, as with all nodes upgraded (CONTROL=1).

**Cause.** `internal/server/office/findmoves.go:39`: `present[f.ID]` is set only by `f.Since != 0`, and a node of 0.3.0 sends no `Since`. If an upgraded node holds the redirect and an old one the record, the redirect is followed and the record is found again. `formerHome` (`internal/bulk/importer/regions.go`) takes two present finds for "ids repeat", and lets the row create. Without `--ids` the same code skips the rejection (not run).

**Repeats.** 3 of 3.

**Fix.** Count `State == "present"` from an anywhere search as present whatever `Since` is, and drop repeats of (region, id) in `settleFinds`.

**Elsewhere.** `markMoving` uses the same test, so it ignores old nodes' finds. A 0.3.0 node also ignores `searchQuery.Region`, and answers for the whole shard.
