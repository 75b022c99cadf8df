# One list of warnings

## The problem

The console's top line was green while every sync failed, for the third time. An independent tester (a model) also found it green while the backup lacked its photos, during a rehearsal, and while a restore would have brought back withdrawn access. `grouplog status` warned of those three.

There were two causes.

1. **Two judges.** The command and the page each turned the status's fields into sentences, and the page also chose the colour. Each new field had to be taught to both, and the page was forgotten three times out of three.
2. **The node's count of refusals measured the wrong thing.** It counted a sync as refused only if *every* table was, and counted a live reply only at its end.

## Options

| Option | Why, or why not |
|---|---|
| Teach the page the three fields | What the last two fixes did. It leaves the cause |
| The page runs the command's text through a pattern for capitals | The colour would depend on spelling |
| **The node sends findings, each with a kind, a level and a text** | Chosen. `Status.Assess` is the only judge, and the page's 30 lines of judging became 3. The command calls it too, but only for a node of an earlier release |

`TestEveryKindOfTroubleIsFound` causes each kind alone, and fails if `findings.go` has a kind that it does not cause.

## Counting refusals

| Situation | 0.6.0 | Now |
|---|---|---|
| 20 tablets get `_fleet`, and are forbidden their own table | Green | 100% refused |
| The same, live, after a minute | Green | Refused until their needs change |
| 20 tablets sync after a trim | 20 `sequence_reused`, amber | No refusal |
| One revoked tablet tries 30 times beside 8 live ones | "refused 100%" | No warning; with two such tablets there is one |
| A rule rejects every edit | Green | A warning |

Counting devices in place of syncs would be the truest measure, but takes a set of up to 150,000 names a minute. A node keeps names only for refused syncs, 32 a period, which is enough to tell one device from several. That is decided for the whole cluster, since a refused tablet may dial a node that serves nobody else.

**A wrong guess.** I took the refusals after a trim for the probes that follow a restore, which have a predecessor that cannot exist. The test still failed: they were the inquiries after a fork, which a snapshot causes, and which name no type.

## A backup whose files are gone

`verify` reads everything, so it cannot run each minute. Reading the points for a `Plan` each period would be up to 10,000 requests. Comparing one listing with the last misses an object that comes and goes between two.
So the node on duty reads each point once, remembers the names that it needs, and compares them with two listings a period. It finds deletions, and not damage.

## A search for the user whose value lost

A conflict does not store who wrote the value that it replaced: that is looked up in the log, which a move or a trim cuts short. The search then said "0 conflicts". Storing the loser would take a writer for each field of each record. So the search now includes the conflicts for which it cannot tell, and marks them.
