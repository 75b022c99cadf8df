# A restore that is run again ignores `--revoked`

**Found by** a model testing this round's fixes of restore and of file references.

**How it showed.** A restore was interrupted after it had formed the cluster. Run again with `--revoked`, it exited 0, and the listed device read records.

**Cause.** The run went straight to the attachments, and saved its flags as if they had been applied.

**Fix.** Once the cluster is formed, the command refuses a list whose checksum differs from the one applied, further folders, a new `--hold-tablets`, and other nodes, copies or epoch. Applying the list late was rejected, since the other flags cannot be, and `device revoke` does it. A folder that 0.3.0 restored counts as finished, as it did then.

**Cost.** `restore.json` has one more field.

**Test.** `TestAFormedClusterIsPastAFurtherOptionOfItsRestore`.
