# A port for operators kept every attachment from being restored

**Found by** a model testing the operator's tools in release 0.3.0.

**How it showed.** `restore` and `files restore` failed with "operators have a port of their own".

**Cause.** Files were sent to the tablets' address, and `Reach` probed `/healthz`, which answers there too. `Put` also ignored forwarding, and always used a profile's first address.

**Fix.** Files go to the operators' address of each node that answers an operator route there. If none does, or one fails, they go to whichever address of the profile last answered, and never through forwarding, which caps a body.

**Cost.** None.

**Tests.** `TestARestoreSendsFilesToAPortForOperatorsAndCanBeRunAgain`.
