# Choosing boundaries from a small sample

**Problem.** With one group per table a tablet downloads 2.7 times what it needs, and with a group per place 1.35 times. A table is seen by about 50 syncs a day,
and may have 16 places or thousands.

**Search.** The literature treats grouping as intractable and uses greedy merges, because its groups may overlap. Ours are disjoint runs of keys, and a group's cost
depends only on its own run, so a shortest path over candidate boundaries is exact. It takes 0.2 ms for a table of 16 places and 1.1 ms for one of 2,000 (1.9 before hopeless runs were cut short), with the
keys in memory. We built no greedy search, since it could not be better and the time goes into reading keys.

**The sample, not the search, is what goes wrong.** `TestAdviceFromASampleIsNearTheBestLayoutForTheFleet` prices each layout against the whole fleet.
Where needs are many and rarely repeat, the best layout for the sample cuts exactly at the edges seen and leaves large groups between them. So an edge seen once is
blurred over its neighbourhood, by the Good-Turing share. Ten samples each, 2,000 places, cost over the best even layout and predicted over true bytes:

| fleet | syncs | sample as it is | blurred |
|---|--:|--:|--:|
| first syncs of 100 places | 50 | 1.235, 0.73 | 1.016, 0.99 |
| | 1,000 | 1.080, 0.88 | 1.008, 0.98 |
| slivers of 10 places, and a tenth wanting all | 50 | 1.117, 0.84 | 1.026, 1.01 |
| | 1,000 | 1.029, 0.93 | 1.011, 0.98 |

The first column is commit cffe561 with the test for a single sighting in `blur.go` made false. The first blur counted part of each such edge twice. No synthetic fleet showed it,
but on Boston's street light cases with geohash needs it forecast 43 MB for 35.4 MB sent. It now forecasts 36.

**Flapping.** Eighty days of a steady fleet, and the boundaries changed in the last forty:

| | first syncs | slivers |
|---|--:|--:|
| always move to the best layout | 9,583 | 4,118 |
| reluctance and the 3% threshold, no blur | 1,357 | 73 |
| all three | 0 | 0 |

Zero is a lucky draw. While the sample was drawn from a global random source, 6 of 15 runs made 158 to 167 changes to 240 boundaries, and 8 of 15 made 30 to 38 to about 80. Those were
mostly further cuts (the layouts ended with about 375 and 110 groups), made as evidence added up. A first version charged a merge nothing for the tablets that hold
only one side, and made 69 changes; charging them brought that run to 49.

**Time.** The model has no clock. A sync counts by the bytes that it fetched, as a share of the table's writes, so a history loaded in a minute gives the same layout
as one lived in a day. A split is made when the waste already seen would have paid for it.

**Compression context.** Extra snapshot bytes for each further group, over groups of 500 records:

| records | raw and packed bytes each | groups of 4 | 16 | 64 | 250 | model |
|---|--:|--:|--:|--:|--:|--:|
| Boston work orders | 885, 66 | 800 | 1,040 | 1,288 | 1,690 | 1,229 |
| Cambridge street lights | 342, 28 | 368 | 449 | 571 | 587 | 471 |
| Kentucky wind reports | 1,412, 104 | 1,430 | 2,805 | 6,070 | 10,808 | 1,962 |

One constant would be wrong by a factor of ten, so the model takes 1.5 times what compression saves on a record. It underrates text that repeats across distant records, as the wind reports' does.

**Wrong guesses.**

- The cost model was left to pick the cut inside a place. Its chance of a change is concave, so it cut off a sliver, and a fourth split in a row found one record. Cuts by id now go to the middle.
- A changed group was guessed at 3 µs. With cold caches it is about 10.
- A group never folded was sized at a third of its raw bytes. For random bytes that invented a compression context, and the model declined cuts that paid. Its log is now the estimate.

**Left out.** Within a group, writes are taken to follow size. Reading the recent log would find a busy place sooner, but just after an import it would point at whatever was loaded last.
Once a group is split, its parts' own rates take over.

## Measurements

All are of 0.1.0, on one 32-core AMD EPYC virtual machine that was busy with other work, so CPU times are rough. Bytes vary by under 1%.

### Bytes and CPU against the number of groups

`shift-change` at scale 0.01 on one node with cold caches, without the reference records. Each table has 16 places and a tablet needs 8. Figures are for one reconnect, with its 30 edits and its TLS handshake.
Three runs on four cores, at e44c3d7.

    go test ./internal/server/regroup -run xxx -bench GroupsPerTable -benchtime 1x

| Groups per table | kB down | Times the need | Request bytes | Groups sent | CPU-ms, least to most | The same with nothing new |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 609 | 2.75 | 325 | 8 | 3.0 to 4.3 | 0.8 |
| 2 | 566 | 2.56 | 366 | 15 | 2.1 to 3.3 | 0.5 to 0.9 |
| 4 | 414 | 1.87 | 407 | 22 | 2.0 to 2.9 | 0.5 to 0.9 |
| 8 | 335 | 1.51 | 491 | 35 | 2.4 to 3.5 | 0.6 to 1.0 |
| 16 | 300 | 1.36 | 659 | 63 | 2.6 to 3.6 | 0.8 to 0.9 |
| 32 | 301 | 1.36 | 1,044 | 123 | 3.0 to 3.8 | 0.8 to 1.0 |
| 64 | 299 | 1.35 | 1,811 | 215 | 3.7 to 4.9 | 0.9 to 1.2 |
| 128 | 293 | 1.32 | 3,845 | 336 | 3.8 to 4.5 | 1.0 to 1.2 |

Bytes fall until each place is a group. Finer groups save next to nothing, and add requests and CPU. For this fleet the server chooses a group per place.

### The model against the truth

The server samples one day of ten regions and applies its advice. It is judged on another day, with other tablets and writes, against every possible layout of each table.

    go test ./internal/server/regroup -run AdviceAgainst -v

| Scenario | Groups per table | Cost over the best | The same, with one group | Predicted bytes | Measured |
|---|--:|--:|--:|--:|--:|
| [`slivers-and-regions`](../scenarios/slivers-and-regions.toml): one place of 20, or four whole regions | 19.6 | 1.006 | 7.96 | 16.4 MB | 16.9 MB |
| [`wide-patrols`](../scenarios/wide-patrols.toml): 13 places of 18, every few minutes | 2.8 | 1.043 | 1.016 | 3.09 MB | 3.23 MB |

For the patrols, one group would have been slightly better. With real records (Boston's 7,956 street light cases of 2015, placed by geohash), [the manual's example](../docs/grouping.md#commands) predicted 5.2 MB, and 60 other new tablets were sent 4.9 MB.

### A million groups

One node with `--memory 4GiB`, 62,500 tables of 16 small groups. One run on four cores, at e44c3d7.

    go test ./internal/server/regroup -run xxx -bench MillionGroups -benchtime 1x

| | Empty | A million groups |
|---|--:|--:|
| Idle CPU, share of a core | 1.1% | 1.1% |
| Goroutines, of which up to 64 are kept for reuse | 38 | 101 |
| Resident memory, after syncing every group twice | | 3.5 GB |
| `advise --apply`, and until all are folded | | 8 s, 28 s |
| `groups` | | 3.4 s |
| CPU per group, with all of them synced in turn: first download, and unchanged | | 25 µs, 1.6 µs |

## Sources

- Mahajan, Donahoo, Navathe, Ammar and Malik, [Grouping Techniques for Update Propagation in Intermittently Connected Databases](https://vldb.org/dblp/db/conf/icde/MahajanDNAM98.html), ICDE 1998 (abstract only): the server's work can follow the number of groups rather than of clients.
- [CockroachDB's load-based splitting](https://www.cockroachlabs.com/docs/stable/load-based-splitting) weighs whether a split would help before it makes one.
  [TiDB's](https://github.com/pingcap/docs/blob/0487c6aad54c534a25beaf8f35aeb9ef0809e33a/configure-load-base-split.md) waits for sustained load, and keeps hot ranges from merging.
  Both split to spread load over machines. Here a region stays on one leader, and a hot group is split so that its snapshots are small and its quiet parts stay quiet.
- [Amazon Kinesis after resharding](https://docs.aws.amazon.com/streams/latest/dev/kinesis-using-sdk-java-after-resharding.html): old records stay in the parent and new ones go to the children, as in our logs.
- Ting, [Data Sketches for Disaggregated Subset Sum and Frequent Item Estimation](https://ar5iv.labs.arxiv.org/html/1709.04048) (abstract only): a bounded sample that keeps frequent items and gives unbiased sums.
- [Good–Turing frequency estimation](https://en.wikipedia.org/wiki/Good-Turing_discounting): what was seen once tells how much has not been seen.
