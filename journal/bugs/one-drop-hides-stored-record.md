# After one drop of the link, a sync removed a live record that the tablet held

**Found by** a model testing the tablet library. One record changed groups before the reconnect, and another during the second reply. `Sync` returned nil, and `Get` did not find the second.

**Cause.** The tablet asked again to level the table, but a staged part kept its goal while the other groups came at the head. The third reply was out of step too, and was then accepted.

**Fix and cost.** Those of [one-drop-hides-record](one-drop-hides-record.md): the server passes over a goal if a record has entered or left that group since. It still continues the staged bytes.

**Tests.** `TestAResumedSyncGetsARecordThatChangedGroups`, with the cut in the first group, and `TestRecordsThatKeepChangingGroupsNeverVanishOrGoBack`.
