# Coding each change once

**Problem.** On real JSON records the first release lost to PostgreSQL: 35.6 CPU-ms a reconnect at scale 1, and 18.8 s of wait on servers. It prepared 0.83 bytes for each that it served,
so updates were coded again for almost every reader. Building bundles was 42% of the CPU, and opening a 256 kB chunk to patch one record 25%. A commit has 23 readers and a bundle 2.5, so no cache could have saved bundles.

**Chosen.** Each table has a static model. The leader codes an update with it once, and those bytes are replicated, stored and sent. A snapshot is records coded alone by the same model.
[The codec](codec.md) has the model, and [segments](segments.md) the store. This entry is about a model's life.

## The options

The first five rows are from the review's stand-alone replay of what reconnects read. The last column is from running clusters at scale 0.1, on one 8-core machine that also ran the tablets.

| Coding | kB a reconnect | CPU-ms for coding | CPU-ms a reconnect, in all |
|---|--:|--:|--:|
| Bundles, made on demand | 56 | 6.4 | Not run on that machine |
| Each commit alone, zstd with a dictionary | 77 | 0.16 | Not built |
| The same, with stretches sealed later | 70 | 0.23 | Not built |
| zstd for each request | 54 | 1.1 | 19.2, one run, coded group by group from the model's bytes |
| **Each commit alone, with a model** | 41 | 0.08 | 6.5 and 8.8 |

zstd stays for clients that read no models, since they need no coder of ours. It costs two to three times as much, mostly because the stored bytes must be decoded first. With the same eight cores it left a wait on servers of 3.7 s, against 0.2.

The codec, the store and the wire changed in one commit, because each needed the others' formats. So their gains on a running cluster are known only together. The stand-alone figures above, and those in [segments](segments.md), are the only measure of each by itself.

## Old against new

`shift-change` at scale 0.02 on the public rows, with eight cores for the servers, on a machine that ran nothing else. The two alternated. 02fcf75 is the last commit with bundles, and has the new simulator.

| | 02fcf75 | 77c6cbd |
|---|---|---|
| CPU-ms a reconnect | 17.1, 19.6, 15.8 | 6.6, 5.0, 5.2 |
| Deferred | 2.4, 2.4, 2.8 | 1.3, 1.1, 1.0 |
| With the day's history | 49.5, 58.4, 47.7 | 42.2, 35.5, 32.8 |
| Bytes prepared over bytes served | 0.36 | 0.02 |
| kB down | 62 | 48 |
| Slowest cohort's p99, s | 9.02, 9.00, 8.99 | 8.75, 8.77, 8.74 |
| p99 wait on servers, s | 0.11, 0.12, 0.12 | 0.15, 0.15, 0.16 |

The last row is worse, probably because [the head start](head-start.md) went in between.

An earlier attempt gave all five servers one core by mistake, at scale 0.05. There the new code took 5.8, 4.2 and 5.0 CPU-ms, and the old timed out. PostgreSQL, with eight cores on that machine, took 13.3, 10.0 and 11.0, and its slowest cohort's p99 was 9.1 to 9.3 s.

Against PostgreSQL at scale 0.05 on four cores each, two runs gave 7.5 against 13.9 CPU-ms, and 8.3 against 12.9. Its five copies did not fit the disk at scale 0.1, so the aim of 2.5 times was not tried at its stated scale. At 0.03 the storm's ratio was 1.7 to 2.0.

## When to train

| Step | What was seen | Change |
|---|---|---|
| Train as soon as a table is due | Training was 12% of the first profile (8.3 ms a reconnect at scale 0.04, on a busy machine). The storm's first patches make thousands of young tables due at once | The loop rests in proportion to its work, and takes 0.5% of a core |
| Sample the newest versions of the log | An import is one version with thousands of records. It filled the sample, so drift in the patches after it was not seen | Each version gets an equal share of the sample |
| Survey groups for regrouping by decoding them | 6% of the same profile | Surveys read keys only |
| Train again after 48 patches, and after 384 | Of 1,000 tables, 685 kept their first model, since a new one must save 12%. Training was a quarter of a day's CPU. The others made every tablet fetch 3.3 kB to save 1.2 kB in half a day: 18% of the bytes served | Train once the bytes that a better model would have saved are as many as the model has |

That last rule is the one for renting or buying: it never costs a reader more than twice what hindsight would. A table whose patches the model fits badly gets there within a few kilobytes, and a busy table of work orders in about two days.

| Single runs, at scales 0.05 and 0.1 | Before | After |
|---|--:|--:|
| Models' share of the bytes served | 18% | 0.3% |
| kB served for each reconnect | 48.1 | 41.4 |

Waiting has its price. In `bench wire`, where one device reads all 2,600 patches of a table and they fill fields that the records lacked, the total went from 25 to 29 kB for work orders, and from 16 to 20 for assets. Its worst row went from 3.2 times zstd to 1.4.

**Part of the gain in CPU is only put off.** A simulated cluster is half a day old, so most of its tables now reach their one training after the run has ended. That training is 15 to 30 ms, once in a table's life, in place of two or three.
For the whole fleet's 20,000 tables it is at most 600 CPU-seconds, or 5 ms for each reconnect of one day, and one download of 3 kB for each table that a tablet holds.

The audit of a model searched each record once for every word, and was 10% of a day's history. It now lists the words by their first four bytes, and passes over a record once.
Sending a model as a difference from the last was not built.

## An import after a few other rows

Sixteen rows give a table its first model. An import of unlike rows was then coded with that until the background review came round, and its log stays so. In `TestAnImportIsNotCodedWithTheModelOfAFewUnlikeRows`, 1,500 rows took 163 kB after 20 others, and 8.9 kB alone.
Now a batch trains a model on the spot if it has 128 puts, twice as many as the last model was trained on, and as many as the table has records. The model must save 12%, as any other. The test's import then takes under 1.1 times its bytes alone.
That holds up the shard for 15 to 30 ms, at most once for each doubling of a table. An import into a table that is larger than one batch still waits for the review, since a model of that batch alone would code the other records badly.

## Letting deleted text go

A model holds words that at least ten records had. If those records are deleted, the words must leave too.

- **Retrain every table in each retention period.** Simple, but every snapshot is then coded again and every tablet fetches every model. By estimate that is 1.9 CPU-ms a reconnect. Not built.
- **Audit.** Once the log is trimmed past a model's last review, check that all of its text is still in live records, and replace it only if not. This reads a table and writes nothing in the usual case. Chosen.

The audit comes after the trim, and the old model is needed until the log that it coded is trimmed as well. So shared text can last one retention period longer than a record's own. The promise says so.
