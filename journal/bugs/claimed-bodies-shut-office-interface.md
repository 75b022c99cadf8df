# Three stalled requests shut a node's office interface

**Found by** a model testing release 0.3.0.

**How it showed.** A read-only token announced three large bodies and sent a byte of each. Every JSON request on the node got `overloaded` for 45 s. Clients that did not read their pages did the same.

**Cause.** The office's budget was taken for the announced length, and held while a reply waited for its link. It has no share for each device.

**Fix.** That budget is held only while the node works. A body is charged to its ticket as it arrives, and a reply at its real size while it is sent, so the devices' shares and the rule for slow links cover both.

**Cost.** A body is copied once more. A large one may be refused after it has been sent, where it was refused before.

**Test.** `TestReview/stalled_clients`. Without the fix its read waits 39 s.
