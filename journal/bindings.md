# One core, thin bindings

Tern's tablets run Android, iPadOS and Windows, and the only library was in Go. The sync engine holds every rule about queues, receipts and restores, so writing it three more times was never an option.
The questions were what crosses the boundary, and on which thread. A binding was to cost at most 1.2 times the Go library.

## What crosses

| Option | For | Against |
|---|---|---|
| gomobile | Generates Java and Objective-C | Nothing for Node; blocking calls with no cancellation; neither output can be run on Linux |
| A C function and structs for each method | Types at the C level | About 45 functions, each wrapped by hand in JNI and in Node-API. Any new member changes the ABI. |
| Protobuf messages | Generated types | A runtime dependency in each language, and field values are JSON anyway |
| **Methods by name, with JSON** | Six functions. The JNI shim is 80 lines, and a new method touches no C. | A misspelt member is found at run time, so the core refuses unknown ones |

Only the last was built. Each language needs an exact JSON parser for field values in any case, since the built-in ones round or are missing, so the same parser reads the envelope.
Fields travel as `{json, bytes, absent}`. A tag inside the values, such as `{"$bytes": …}`, would have needed an escape for users' objects that look like it.

Events are pulled: a stream answers each `next`. So there is one kind of callback, a slow screen builds no queue, and the engine never waits for the app.
For the same reason the core holds the token and asks the app only for a refresh. The engine wants the token at each sync and every few seconds under `Live`, and each would have been a trip to the app's thread.
It also means that the user is always known, so no edit waits to ask.

## Which thread

The first version ran every method on a new goroutine and called back. I expected that to cost some 50 µs. CPU time on 3,000 records, as a multiple of Go's:

| | TypeScript | Kotlin | Swift |
|---|--:|--:|--:|
| `get` (Go: 124 µs) | 7.2 | 4.7 | 5.1 |
| One edit | 2.3 | 1.8 | 1.9 |
| A query of 100 records | 1.7 | 1.6 | 1.5 |

A method that did nothing cost 200 µs through Node. A profile of `get` had 30% in the kernel's scheduler, and showed the runtime copying stacks: each new goroutine grew to SQLite's depth.
Fewer cores (`GOMAXPROCS=4`, or pinning to four) changed little.

- **Reusing goroutines, and making a context only for a call that can be cancelled,** took Node's `get` from 940 to 320 µs, and the empty method to 100. The two were not measured apart.
- **Running local work on the caller's thread** removes both switches. Kotlin does so on `Dispatchers.IO`, and Swift on the task's thread. That needed a blocking call that can be cancelled, hence the canceller.
  Their queries fell to 1.05 times Go's, and their edits to 1.25 and 1.13.
- **Node cannot do that behind a promise.** Running a query inline for a few milliseconds and then moving it to the background was considered, and not built: it would block the event loop on a slow disk, unasked.
  So there are `Sync` forms, as in Node's own modules.

## Results

The Go library's CPU time, and each binding's as a multiple of it, with 3,000 and with 200,000 records. The goal is 1.2 at most, and **bold** figures miss it.

| | Go | TypeScript | Its `Sync` forms | Kotlin | Swift |
|---|--:|--:|--:|--:|--:|
| A first sync | 61 ms, 3.7 s | 1.06, 0.94 | | **1.32**, 1.04 | 1.09, 1.05 |
| A sync of 1,000 changes | 34 ms, 278 ms | 1.11, 1.04 | | **1.21**, 1.01 | 0.96, 1.04 |
| An indexed query of 100 records | 3.8 ms, 4.2 ms | **1.21**, 1.20 | 1.06, 1.09 | 1.05, 1.07 | 1.04, 1.01 |
| One edit | 0.82 ms, 0.87 ms | **1.92**, **1.81** | **1.37**, **1.32** | **1.25**, **1.21** | 1.13, 1.14 |
| One `get` | 0.14 ms, 0.15 ms | **2.60**, **2.65** | 1.17, 1.14 | **1.55**, **1.53** | **1.65**, **1.58** |
| Peak memory over idle, after the syncs | 12 MiB, 37 MiB | 0.91, 0.99 | | 1.17, 1.02 | 0.77, 0.92 |
| The same, after 25,000 more calls | 19 MiB, 49 MiB | **1.72**, **1.35** | **1.55**, **1.32** | **4.06**, **2.12** | 0.87, 0.97 |
| The idle process, with its runtime | 12 MiB | 59 MiB | | 65 MiB | 37 MiB |

A promise costs two switches of thread, so put many edits in one `apply`. Kotlin's calls switch threads too, which its figures for a query, an edit and a `get` leave out. Its heap is 64 MiB.
Go decodes each record with `Fields.Decode`, and the bindings into their own values. Each figure is a median over three rounds of new processes, which took turns on a busy 32-core AMD EPYC virtual machine.
After both CI scripts, this measures it:

```sh
go test ./sdk/conformance -run NONE -bench Bindings -benchtime 3x -timeout 30m -bindings typescript,typescript-blocking,kotlin,swift
```

## What the conformance suite found

Both faults were in resuming a download, and neither was in a binding.

- Staged bytes wait in memory for 200 ms, so an app that is killed just after its link drops can lose them. They are now written when the reply breaks off.
  That was my explanation for a download of 4 MB that started again. The next fault may have been the cause of that one too.
- On a loaded machine the download started again without any kill. The group had been split while the link was down, and its children had no snapshots yet, so the planner guessed their size at a third of their bytes.
  Finishing the parent's snapshot looked dearer than that. It now takes the ratio from what the device has staged: `TestADownloadOutlivesASplitThatHasNoSnapshotsYet`.
