# A restore brought back a rotated operator credential

**Found by** a model testing the operator's tools in release 0.3.0.

**How it showed.** The leaked credential issued tokens again, and the current one was refused.

**Cause.** The keys and the access log were looked for in different folders.

**Fix.** One list of folders serves both. The latest keys among them and the backup win. Each step of a rotation is logged, so a log that outlives its `authority.json` causes a refusal.

**Cost.** None.

**Tests.** `TestARestoreBringsBackNoRotatedCredential`.
