# On a shared tablet, `Fetch` refuses a file that its user may read

**Found by** an independent tester (a model). It is open, and 0.5.0 does not have it.

**How it shows.** One manual is attached in two districts, and the tablet holds only Ana's. Ben fetches it by a record of his own, and is refused. That also tells him that a hidden record has the file.

**Cause.** [Files are hidden](unsent-files-pass-by-sight.md) by the copy's records alone. It ends once he needs his record, or his first sync has purged hers.

**Not tried,** for lack of time: asking the server whether his record names the file.
