# The library in a browser, and on other platforms

The library had run only on Linux. A spike had shown that the Go core works as WebAssembly, but with no atomic rename, one tab only, a download that sometimes lost all that had arrived, and a first sync of 5 to 6 s and 500 MiB.

## Decisions

| Problem | Chosen | In place of |
|---|---|---|
| No sockets | A socket that turns requests into fetches, so the racing and retries stay written once. `GET /v2/sync` stands in for the handshake. | The spike's handshake, which always succeeded, so that edits were sealed offline |
| `fetch` drops unread bytes when a chunked reply is cut | Long replies to browsers end by closing the connection, which is then no error. A reset can still lose what the page has not read. | A second worker that only reads, which would narrow the race and not end it |
| Names in the private file system cannot be flushed | Numbered files that stay, each with its name in its first sector | `move()` |
| `estimate()` said 10 GiB were free under a quota of 50 MB | Probe files that are only given a length. Chromium charges a growing file the next power of two until it is closed: writes failed at 32 MiB. | No figure, with which the log can outgrow the room to empty it |
| One worker may have a file open, and no shared worker | The tab with a Web Lock hosts the others. A write under way when it dies is `unknown_outcome`. | Repeating it, which needs the call's id in the store's transaction |
| Wine | Debian 13's, in a folder | Debian 12's. A forwarding DLL gave Go its random numbers, but SQLite then failed to open. |

## Speed

50,175 sample records (40 MB), unencrypted, on three cores of a busy machine that the node shared. The first, second and last rows took turns, three times.

| Build | First sync, s | The tab's CPU, s | Peak, MiB | Brotli, MB |
|---|--:|--:|--:|--:|
| Plain | 5.8 to 9.6 | 16 to 19 | 516 to 573 | 5.42 |
| Pages go around `syscall/js`, writes are joined, and the code is compiled from a buffer | 3.6 to 4.5 | 13 to 15 | 506 to 526 | |
| Only no bounds checks in SQLite (one run) | 4.3 | 10 | 417 | 4.82 |
| All | 2.3 to 2.7 | 7 to 8 | 330 to 351 | 4.83 |

On a busier machine, the last took up to 3.7 s and 386 MiB. A blank tab has 125 MiB, of which 94 are Chromium's shared code.

**The goal of 250 MiB is missed.** Go compiles each function to one loop around a jump table, and V8's optimizer takes much memory for SQLite's largest. Without the optimizer, the peak was 296 MiB, and the sync took 4 s.

- Compiling from a buffer, and not from the stream, saved about 50 MiB.
- A page cache of 4 MiB halved Go's memory, to 45 MiB, and left the peak where it was. `GOGC=50` saved 12 MiB.
- Wrong guess: that SQLite read its memory byte by byte on this target. It does not.
- Simply dropping the bounds checks is unsafe: 400 nested subqueries overflow SQLite's stack, and only those checks noticed. The build adds a check of the stack, which the case `page` tests.
- Not tried: `wasm-opt`, and SQLite's own WebAssembly, whose calls back into Go could not block.

## Not checked

- Any browser but Chromium on Linux, a real freeze of a tab, a power cut, and a disk that fills before the quota does. A browser that suspends the host's tab without a `freeze` event would hold up the others.
- A real sleep: the tests replace the function that measures it. The platform's CAs were tested on the JVM only.
- The checker plays no browser.

## Reading ahead

The conformance case `killed-app` failed once on a busy machine: the link had carried 2 MB when it dropped, and the library had read 0.56. A stream that fails discards what it holds, and the library asked for a chunk only when it had dealt with the last.
It now keeps a read pending, up to 16 chunks ahead. The cause is from reading the code: three more runs without the change passed, so no test shows the gain.
