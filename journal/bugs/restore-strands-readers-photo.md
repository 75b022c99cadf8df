# A user who may write nothing cannot send her photo again after a restore

**Found by** an independent tester (a model).

**How it shows.** Ana's photo is saved, her token loses its write scopes, and a restore loses the photo. The office applies her listed call, and downloads get `not_uploaded`. Her syncs report `forbidden` for the file. With any write scope, her next sync sends it.

**Cause.** The server takes no file from a token that may write nothing, though it lists that token's calls.

**Open.** No fix was built. It would have to take just the files that her listed or applied calls name, within a bound.
