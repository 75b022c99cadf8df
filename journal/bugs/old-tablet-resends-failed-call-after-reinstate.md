# A 0.3.0 tablet sends its failed calls again once an order to erase is withdrawn

**Open.** **Found by** a model fixing [the same fault in today's library](hand-in-after-reinstate-applies-as-edits.md).

**How it showed.** An app on the 0.3.0 library had a failed call, heard an order to erase, lost its link, and was reinstated. A new node refused its hand-in, and it kept its store. Its next `Sync` applied the call.

**Cause.** That library queues its failed calls again as soon as it hears the order, with nothing to tell them from other edits. A node sees an ordinary upload.

**Attempts.** Refusing the hand-in stops only the first `Sync`. A node could take a hand-in without an order for review, but the reinstated tablet would then erase itself, and one that had restarted would still send the calls.

**Test.** The script in `internal/lab/openbugs`, which builds an app on 0.3.0's source and is expected to fail.
