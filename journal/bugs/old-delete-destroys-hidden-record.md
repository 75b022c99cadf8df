# A delete that 0.3.0 had queued destroys a record that its author could not see

**Found by** a developer (a model), as what is left of [another bug](old-sealed-upload-overwrites-unseen.md). It is open, and is 0.3.0's own.

**How it shows.** The app drops a need, deletes or patches one of its records before the next sync, and sets the need again. After the upgrade the edit applies, and no conflict has the old values. It is kept from that only if the need is still dropped.

**Cause.** 0.3.0 wrote that the author had seen the hidden record. The row equals that of an edit of a record in view.

**Not tried.** Listing what each such edit replaces, as is done for puts. Every honest patch and delete that 0.3.0 had left unsaved would then give a problem, and those are most of a queue. Unlike a put, these destroy only what their author has named.
