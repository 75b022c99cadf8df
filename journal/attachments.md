# Attachments

**Problem.** A photo in a record went through the Raft log, the group log and every subscriber's link, and was sent again whole after each drop.
On a link that drops each megabyte, a 3.5 MB record took 31 requests and 93 MB, and was never saved.

## Where the bytes go

| Option | Outcome |
|---|---|
| Chunks in a Raft group of their own | Not built. Every byte would be written twice on each of five nodes, and pass through their heaps. |
| Every holder of the file's shard keeps a copy | Not built. Repair is simplest, but it takes five copies where three survive the same two failures, and moving a shard would move terabytes. |
| Nodes chosen by the hash alone | Not built. The node that receives an upload is then a fourth writer in two cases of five. Sending the tablet elsewhere costs a handshake, and fails behind a load balancer. |
| **The receiving node and others up to a majority's worth, listed in a catalog row** | Built. A read knows where to go, and a bucket is only another kind of location. |

Bytes are stored before the catalog names them, and deleted by a sweep after it has stopped. So a crash leaves at worst a stray copy.
A sweep could fall between a copy and its row, so the holders are asked once more after the commit, and that question pins the file. No clock is trusted for this.

## Who may read

A record syncs before its photo, so a reference cannot be refused when it is written. Access has to be decided from what is known later.

| Option | Outcome |
|---|---|
| A signed capability inside the reference | Not built. An export would then be a bag of keys, and an offline tablet cannot get one. |
| A call that claims a file for a table | Not built. Copying or moving a record through any other interface would silently lose its photos. |
| A row beside the record, written by the decider | Not built. "Could the writer already read it?" would have to ask every shard, and the decider would get slower for all. |
| **Rows by hash, written before the edit is decided** | Built. A write without references pays one search for `$file"` in each value: 15 ns for 100 bytes. |

The case that shaped the rows: Ana attaches a photo, a dispatcher moves the order, and only then does the photo arrive. The dispatcher never uploads anything.
So a reference that does not count yet records *whose* upload would make it, and a copy inherits that list.

At first a reference counted by table, so that a tablet which moved a photo in two offline edits would keep it. But then any writer of the table could name a removed file by its hash, even one that came later or could not read.
The two cases send the same edit, and differ only in whether the writer could read the file while it was there.

| Option | Outcome |
|---|---|
| Only the uploader, and those who can read the file now | Not built. It has no leak, but an offline tablet's copy of a reference is lost when the office deletes the original meanwhile, which is what the grace is there to prevent. |
| Anyone who can read the table now | Not built. It stops write-only tokens, and no newcomer. |
| The token's time of issue | Not built. A tablet that returns after weeks has a new token. |
| The tablet's cursor, or the time on its edit | Not built. A client can claim any. |
| A signed ticket in each reply, which the tablet keeps | Not built. It changes the protocol and the tablet's store, and leaves out tablets that have not upgraded. |
| **Compare when the subject was first served with the scope to when the reference was removed** | Built. |

References now count by record. The leader writes a row when a change takes references out of a record, which costs other edits one search of the old body.
The collector's own note of that comes up to a day late, and would have let in a day's newcomers. Each node notes subjects in memory and saves the new ones every 2 s, so a sync pays one look-up in a map.
A subject that loses a scope and regains it counts as having had it throughout. Removals under 0.2.0 have no row, so only their uploaders can name those files again.

A stranger who writes the hash into the very record that had it replaces that reference's row. The row keeps when the old one stopped counting, or she could take the file from an offline tablet.

## What it costs

The aim is 10 CPU-ms a megabyte over all servers. [The scenario takes 10.8](#the-scenario-with-photos), so **it is narrowly missed.**

**The floor** for three copies, from timing each step alone on the same kind of machine, with other work on it. TCP's share is read from profiles.

| Step | ms a megabyte | Times | In all |
|---|--:|--:|--:|
| AES-GCM: from the tablet, and two hops | 0.27 | 5 | 1.4 |
| Write to the page cache, and sync | 0.6 to 0.9 | 3 | 2.2 |
| TCP: three receives and two sends | about 0.3 | 5 | 1.5 |
| SHA-256 | 0.65 | 1, and 3 in 0.2.0 | 0.7 |
| Read from the page cache; CRC | 0.12; 0.04 | 3; 3 | 0.5 |
| | | | **6.3** |

One large file comes within 10% of that. The rest is waking up: a thread that sleeps and wakes costs tens of microseconds in a virtual machine, and Go's monitor thread then polls.
In 0.2.0 a server woke for each TLS record. While only slow links were left, the monitor and the scheduler were 40% of the scenario's profile, and SHA-256 under 4%.

`BenchmarkUploads` on a quiet machine, with the servers' idle work, in CPU-ms a megabyte:

| | 1 GiB | 5 MB at 1 MB/s | 3 MB at 100 kB/s |
|---|--:|--:|--:|
| 0.2.0 | 13.3, in the machine's first run | 13.1 to 14.6 | 17.0 |
| Reads in batches, and no question before a new file | 9.1 | 12.0 to 12.9 | 15.0 |
| And copies checked by CRC | 7.1 | 10.5 | 14.0 to 14.9 |
| And each batch in one write, which was rejected | 7.5 | 11.1 | 14.9 to 15.6 |

- **Batches.** `SO_RCVLOWAT` leaves an upload's bytes in the kernel until the follower's next step is due, or the next heartbeat. All of a node's heartbeats fall on four moments a second.
  The benchmark's uploads start together, and so shared their wake-ups before. The scenario's do not: with 3 GB of photos on a busy machine, the servers went from 367 to 280 CPU-s, reconnects included, which is 29 ms a megabyte less (one run each, partly under the profiler).
- **CRC for the copies.** A cheap checksum was first refused, since an uploader could send a node false bytes with the right checksum, and so plant a false copy of another's file.
  That needs bytes from two origins in one partial. So each partial has a random *lineage*, which a copy keeps only while it takes nothing else, and any other copy is hashed. A keyed GMAC needs no lineage, but costs 0.18 ms three times.
- **[One write for each batch](../bench/experiments/upload-batch-in-one-write.patch)** asked the socket before each of TLS's reads, to flush exactly when it would wait. It was slower in all five pairs, and the cause was not found.
- **No gain was seen** in three runs each of the slow case, side by side with the unchanged code on a busy machine, from [fewer system calls with larger buffers and preallocation](../bench/experiments/upload-fewer-system-calls.patch) (3% worse),
  from buffers of 64 kB (1% worse), or even from having no follower, after which losing a node would repeat the whole file (the same). The last two varied by 10% between runs.
- **Not built:** direct I/O for the third copy, worth perhaps 0.5 ms, which the replaceable file system does not offer; and a slower heartbeat, worth about 0.3, which would delay noticing a dead link.

Earlier, these changes together took 200 slow uploads from 28.6 to 22.8 on a very busy machine, and 2,000 files of 10 kB from 38.8 to 7.0 s:
one follower in twelve steps in place of two in sixteen, buffers of 256 kB, at most eight copies from a node at once, catalog rows that share commits, and one folder synced in place of four.

**Time.** Asking where to resume cost a new file a round trip. The tablet now notes that it has begun, and asks only after that. With 3 GB of photos, the p99 over the links' need went from 1.28 to 1.19, in one run each. With 16.6 GB it is 1.21.
On a good link three photos take 1 s more than that need, and losing the server adds 1.5 s: a handshake, the question, slow start, and up to a twelfth of the file.
Sending the next file while one awaits its acknowledgement would save about 0.7 s, but takes a second connection.

An import of 100,000 records into one node took 4.1 s without references, 5.1 s with a different file in each, and 2.2 s with the same file in all. The noise is larger than the cost.

## The scenario with photos

The scenario `photos` at scale 0.1: 12,000 tablets reconnect in 60 s, while four of the five servers are killed in turn. Links have slow start, and every drop is silent.
To fit the disk, 8% of the tablets carried photos and not 20%: 2,997 files, 16.6 GB. Servers and simulator shared a quiet 32-core AMD EPYC virtual machine and its one disk,
with the timer slack that `deploy/grouplog.service` sets. Its memory had been touched beforehand, and other runs went on beside the slow tail of the photos. Each column is one run, on [public records](../bench/README.md#bytes-on-the-wire-for-real-records).

```sh
sed 's/^tablet_share = .*/tablet_share = 0.08/' scenarios/photos.toml > photos.toml
grouplog sim run photos.toml --scale 0.1 --records FOLDER --full-copies 0 --harsh-links --report out.json
```

| Seconds, on good, weak and fringe links | With photos | Without | Without, and drops 15 s apart on average |
|---|--:|--:|--:|
| Records current, p50 | 0.81, 1.48, 2.37 | 0.83, 1.49, 2.38 | 0.83, 1.50, 2.42 |
| Records current, p99 | 1.22, 2.84, 9.28 | 1.21, 2.77, 9.28 | 6.81, 12.25, 14.99 |
| `first_need_p99_s` | 1.04, 2.14, 7.90 | 1.01, 2.09, 7.91 | 6.39, 7.61, 9.34 |
| `over_link_p99_s` | 0.22, 0.38, 0.44 | 0.24, 0.39, 0.52 | 0.27, 0.40, 0.56 |

Every file read back whole, and no promise broke. The photos were sent 1.01 times. A tablet's three took 1.04 times what its link needs at the median, and 1.21 at p99.
The slowest are on good links and lose their server in the middle, which that need does not allow for.

**A megabyte costs 10.8 CPU-ms over all servers**, for three copies. That is the run's 277 CPU-s, less the 102 of a run that lasts as long with 0.4 GB of photos
(`tablet_share = 0.002`, each of 8 MB), over the 16.1 GB between them. The report's `cpu_ms_per_mb` also holds the reconnects and nine minutes of the servers' idle work, and was 16.7.

`go test ./internal/server/files -run - -bench Uploads -benchtime 1x` on the same machine, also for five servers and net of their idle work:

| Uploads | CPU-ms a megabyte |
|---|--:|
| One of 1 GiB, with no server over 71 MB of memory | 6.9 |
| 100 of 5 MB, each at 1 MB/s | 10.0 |
| 200 of 3 MB, each at 100 kB/s (three runs) | 11.1 to 12.3 |

## Power loss

Files first went round the node's replaceable file system, so no test dropped their unsynced writes. Stored files were safe. But a cut may keep a partial upload's length and lose pages inside it.
The tablet would then send the rest, be told `wrong_hash`, and start again.

| Option | Outcome |
|---|---|
| Sync each write | Not built. A slow upload writes once a second, on the Raft log's disk. |
| Trust only what was synced, every 8 MiB | Not built. Any restart would drop all of a photo. |
| Drop partials after a reboot | Not built. Rolling reboots would drop both copies while the tablet is away. |
| **A CRC for each write, in a file beside it, never synced by itself** | Built. It costs a second small write, and keeps every sound byte after a crash. |

`TestPowerCutAtEveryWriteKeepsStoredFilesAndOnlySoundBytesOfUploads` failed the first version, which began the checksums afresh at each sync: a cut that left the file at exactly its synced length lost the 8 MiB before it too.
A whole partial is judged by its hash, since the stored file may be a link to it, and resuming would write into that.

## The importer and the office

Both now stage content as tablets do. The office's client stages a body over 64 KiB. Staging everything would cost an import three round trips and two copies on disk for each upload.
So the importer stages only uploads over 768 KiB until its link drops, and then all over 16 KiB, with requests no larger, until 16 MiB have passed without a drop. The first drop repeats what was in flight.
On connections that each end after a megabyte, one upload of 9 MB was sent 1.02 times, 40 of 600 kB 1.05 times, and 4,000 of 5 kB 1.04 times.

## On the tablet

Plain files would need their own encryption, and their own care to keep bytes and progress in step across a crash. Chunks in the store's own database would hold its one writer for a gigabyte.
So they are chunks in a second SQLite database, which gets both from the same library. `BenchmarkAddAndReadAFile` adds, reads and removes 96 MB a second, or 54 with a key.

**Large edits** use the same upload path. The shard's leader fetches the content, so it never crosses the connection that carries Raft.
It is kept after use, because a tablet that missed its receipt would otherwise send it all again, and expires no later than the log.

**A tablet's own large values** are named by hash in its request, and cut out of the log for that one reader. A block that referred to the upload would be smaller still, but the leader may have changed the edit.

## Found by the checker

With two of three nodes down, a node answered "offset 0" for a file that had been acknowledged, because it took a failed read of the catalog for a missing row. It now says `unavailable`.

Seed 32414 met the same answer when the holders had been away past `--dead-after`. That was on purpose, so that an uploader could bring back a lost file, but the holders then returned.
A tablet now waits until they answer or are removed. Only `grouplog files restore` does not.

**The scenario `photos` on an overloaded machine.** With drops 15 s apart and 2 GB of photos, on a machine with several times more work than cores, every file was whole. They took 1.04 and 1.25 times their links' need, and the worst cohort's `over_link_p99_s` was 1.37.
