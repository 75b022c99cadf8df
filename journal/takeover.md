# When a restore stops the old cluster

**Problem.** [Old nodes that return](bugs/old-nodes-save-edits-after-restore.md) must stop. But operators rehearse by following the runbook, and nothing in the restored cluster tells that from a disaster.

| Option | Against |
|---|---|
| Stop on any later epoch | One tablet that has met a rehearsal stops the real cluster |
| A proof from `backup start` or `tablets release` on | A full rehearsal runs both |
| A flag that says that the restore is real | Whoever forgets to stop the old nodes forgets that too, and a rehearsal copies the command |
| Also stop a cluster whose own backups had a gap then | A real cluster with a broken share would be stopped by a rehearsal |
| That proof, heeded only by a cluster that was down at the restore | Chosen |

The old cluster has the one fact that differs: a rehearsal happens beside a running cluster. An epoch is the time of its restore, so each node only needs to know when it has run.
The record of [ages](ages.md) is saved once a minute, which would take a rehearsal just before a restart for a disaster. So a file's time of modification marks the end of a run, to the second.

## The operator's word

That guess was wrong both ways: for [a rehearsal during an outage](bugs/undeclared-rehearsal-stops-cluster.md), and for [an old cluster that nobody stopped](bugs/old-cluster-runs-through-restore.md). Each has the same commands and files as its opposite, so only the operator can tell.

| Option | Result |
|---|---|
| Every restore must say `--rehearsal` or `--replace` | The only one without a guess. Not built: it fails every script of 0.5.0 on the day of a disaster, to spare a restart after a rehearsal during an outage |
| Any restore without `--rehearsal` stops the old nodes | It needs no clocks. But a drill in a network of its own, and one tablet that is carried back, would stop the real cluster |
| Give the proof once a tablet of the old epoch has come | An old node would go on saving the office's writes until then, and a rehearsal may use such a tablet |
| **Take the word if it is given, refuse where the old cluster is seen, and else go by its own record** | Chosen |

| The operator says | The old cluster | Then |
|---|---|---|
| `--rehearsal` | Any | It is never stopped, and its backup is only read. That is final |
| Nothing, or `--replace` | Has a quorum, and answers | Tablets are not let in |
| Nothing | Has been seen so since the restore | [The same](bugs/replace-undoes-later-revocation.md) |
| `--replace` | Any other | Each node stops when it hears |
| Nothing | Was down, paused, or without a quorum or its backups | It stops when it hears. `--ignore-epoch` undoes that |
| Nothing | Has a machine that does not answer, at the restore or the release | Tablets are not let in |
| Nothing | Was in service, though it passed for down | [It goes on](bugs/unaware-old-node-saves-writes.md) |

The command looks for the old nodes, and not the restored cluster, because only the command has the operator's credential, which nodes of 0.5.0 accept too.

## Machines that do not answer

A second reader asked for a flag whenever the old nodes cannot be reached. There are two such cases, and the command can tell them apart.

| The old address | Tells | So |
|---|---|---|
| Times out, has no route or has no name | Nothing. It is a lost site, a partition, or a drill in a network of its own | The release needs `--replace` or `--rehearsal`, and `--hold-tablets=false` is refused |
| Refuses the connection, answers without a quorum, or is another program's or the restored cluster's | Step 1 of the runbook is done | The restore is real, as the runbook says |

A flag in the second case too would end [the last bug of rehearsals](bugs/undeclared-rehearsal-stops-cluster.md), which loses nothing and takes a restart to undo. But it would fail every release that follows 0.5.0's runbook, so it was not built.

## The word, always

That reasoning left a wrong answer. A firewall that refuses connections makes a running cluster look down, and such a cluster was in service at the restore, so it took the proof for a rehearsal's and went on saving writes.

| Option | Against |
|---|---|
| A bare release means `--replace` if the old addresses refuse | It keeps every script. But a drill behind such a firewall would stop the real cluster, which is a guess the other way |
| **The release refuses without `--replace` or `--rehearsal`** | Chosen, for 0.7.0. A runbook of 0.6.0 fails at its last step, with the remedy in the message and the tablets still held |

The restored cluster refuses, and not the command, so an earlier command line is refused too. Nobody is asked who has already said it: after `restore --rehearsal`, or after `recover`, which is never a rehearsal.

With no guess left, the nodes' record of when they had been in service went, with the weaker proof and the poll of the old nodes: about 230 lines, and a change of a file's time each second.

`--replace` used to be the unusual flag, and so also meant "I know that the old cluster ran on". In a runbook it means no such thing. So a cluster that was seen with a quorum after the restore now takes `--accept-outdated-access` as well.

`restore --hold-tablets=false` has no release to ask. It still refuses while the old nodes run or are silent, and otherwise counts as `--replace`. That loses nothing, and is what remains of [the rehearsal's bug](bugs/undeclared-rehearsal-stops-cluster.md).

Acceptance cases that run a bare `tablets release` after `restore` no longer set themselves up, and need `--replace` added.
