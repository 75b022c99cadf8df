# A child process crashed a Node app

**Found by** a model testing attachments and the bindings in release 0.3.0.

**How it showed.** An app that ran `execFile` beside library calls aborted within seconds, in Go's runtime.

**Cause.** libuv installs signal handlers late and without `SA_ONSTACK`. A signal that landed on Go code wrote its frame over a small stack.

**Fix.** The addon becomes libuv's first and permanent watcher of SIGCHLD, and adds `SA_ONSTACK` to every handler: when it loads, and when `process.on` adds a listener. A worker is not told of listeners, so it looks every 50 ms. That leaves a gap that long if only workers load the package.
Blocking the signals on the library's threads cannot work: Go unblocks SIGCHLD on each.

**Cost.** One idle libuv loop in the process. The time was not measured.

**Tests.** "signals that Node handles do not disturb calls", in the TypeScript package. A first version signalled only the process, and passed without the fix. This one names each thread.
