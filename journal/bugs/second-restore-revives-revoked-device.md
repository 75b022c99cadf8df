# A second restore lets in a device that the first had revoked

**Found by** a model testing this round's fixes of restore and of file references.

**How it showed.** A restore took a revocation from `--revoked` or `--audit`. That cluster lost its disks, and the same backup was restored again with `--old-dir` of the first. The device read records.

**Cause.** Naming the folder cleared the doubt about the first restore, but nothing was taken from its note of inherited names. Retired keys and the provider were not noted at all.

**Fix.** A restore notes a *standing* in its folder's log: revocations, erase orders, key ids, the provider, and the positions that it merged. A later restore applies it as withdrawals at index 0 of that epoch. A formed folder of a later epoch without one, as 0.3.0 left them, is a doubt until one of its nodes is named. Copying the whole access state into the folder and starting from it was rejected: a restore that was abandoned would then outrank a later backup's keys.

**Cost.** The note holds every barred name. A provider that differs from the note's is dropped and listed, not taken over.

**Test.** `TestASecondRestoreRefusesWhomTheFirstDid`.
