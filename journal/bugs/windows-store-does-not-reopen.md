# On Windows, a store did not open again after an erase

**Found by** a model running the conformance suite of 0.4.0 under Wine 10.

**How it showed.** After a remote erase, `Open` failed with "Access denied". Besides, `sdk/build-windows` no longer compiled.

**Cause.** There were two functions to sync a folder, and only the tablet's own knew that Windows refuses that. The file that outlives an erase used the other. The Node addon had gained code for Unix signals. CI built neither the addon for Windows, nor ran anything there.

**Fix.** One function, `jsonfile.SyncDir`, and no signal code on Windows. CI now runs `sdk/build-windows`.

**Test.** `.ci/run windows` runs the conformance suite under Wine. Its case `lost-tablet` fails without the fix, and all 13 pass with it. It installs 1.4 GB, so it runs only when it is named.

**Not checked.** Windows itself. Wine says nothing about NTFS after a power cut, or about a virus scanner that holds a file open.
