# `seen` was accepted on a put or a delete, and ignored

**Found by** a model testing release 0.3.0.

**How it showed.** A newer value was destroyed with no conflict.

**Cause.** `seen` was parsed for any edit, and only a patch looks at it.

**Fix.** Any other edit that has it is `malformed`, and the message names the guards that it can use. A patch may still list fields that it does not set, since it overwrites none of them.

**Test.** `TestReview/seen`.
