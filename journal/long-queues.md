# A long queue in one request

## The problem

An upload is about 16 kB, so that a dropped link repeats little. But a call was sealed only once the earlier calls to its records had their receipts, [to keep their order](bugs/calls-reverse-when-record-moves-back.md).
So 450 edits took 4.1 requests, one after another, each with a round trip and a commit. At full scale that cohort [set the wait of every minute](worst-minute.md).

## Options

The last was built, and later [a form of the first two](#wide-uploads).

| Option | Why not, or why |
|---|---|
| Uploads of 128 kB | A prototype took 1.06 requests. A drop repeats eight times as much, and a link that drops often never gets one through |
| One large upload that resumes | The pieces have to be stored where another node can find them, and nothing is saved until the last |
| An upload applies only if its predecessor had no failure | A few bytes. But over one in twenty of the simulator's long queues edit a deleted record and come back to it, and those would set the p99 |
| The leader remembers the records of a writer's failed calls | Nothing on the wire, but a new row, and it cannot know when the tablet has heard |
| **An upload names the earlier edits that it counts on** | The leader looks in receipts that it keeps anyway. Only calls to a failed record go again. About four bytes for each edit named |

Such a call is `out_of_turn`, which the queue had already. The tablet takes it out of its upload as soon as it has the failure's receipt, so drafts, dependents and withdrawals see an unsent call, as before.
The same lets a put behind an add, or a delete behind a patch, go in the first request. A call still waits behind a delete, a move, a large call, an upload of an earlier request, or one made before the store was opened, and if it has been sent before.

## What it gains

`worst-minute` with only its `long_queue` cohort, no sites and no faults: 32 regions, 400,000 public records, five servers, and 300 reconnects in 20 s. Three runs each, alternately, on two cores of a busy machine.

| | Before | After |
|---|--:|--:|
| Wait over the link's need, p99, s | 1.75, 1.50, 1.57 | 1.04, 1.03, 1.15 |
| Wait on servers, p99, s | 0.93, 0.75, 0.73 | 0.55, 0.59, 0.59 |
| Whole reconnect, p50, s | 3.31, 3.23, 3.24 | 2.75, 2.74, 2.79 |
| First need ready, p99, s | 2.17, 2.05, 7.46 | **7.51, 7.49, 7.71** |
| CPU-ms a reconnect | 36.0, 36.0, 36.9 | 34.8, 33.3, 34.4 |

The first need is later, since the tables now follow up to 64 kB of uploads in place of 16. Its p99 is probably the three or four tablets that meet a silent drop by then.
Requests were counted only in a test, where five uploads to one record take one. A queue over 64 kB still takes two, as does one with a call out of turn. It was not run across sites or at full scale.

## Wide uploads

That was not enough: 209 of 300 long queues still took a second request. A queue that keeps coming back to its records nearly always has a call behind a failure or a delete in the upload before.

So a queue with such repeats goes as one upload, if that is 64 kB at most. Then 2 of 150 took a second request, and they sent a fifth fewer bytes. With 16 repeats as the least, the shortest of these queues were left out and stood out in the tail, so it is 6.

A sealed upload cannot be cut again. If it is interrupted twice, or is unanswered when the store is opened, its content is staged like a large call's, which resumes at the byte.
The first version counted only a broken link, and only in memory. A tablet whose every sync met a time limit or a kill then never got its upload through.

## Wrong guesses

- That naming a record's last edit would do. The story model found within 60 seeds a patch that failed, an add that applied, and a put that counted on both. An upload now names all the record's edits in the last upload that has any.
- That a recalled call could be left out like a failed one. A delayed copy of the next upload would then find no failure, and apply a call that the tablet sends again.
