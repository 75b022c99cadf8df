# An edit meets `deleted` if the office has created its record again and moved it

**Found by** a developer (a model), as the cost of [a fix](restore-brings-back-stranger.md). 0.5.0 applied the edit.

**Cause.** Nothing tells a repeated create from that of another record with the id. So an edit from before the restore does not follow a later move. This is the safe refusal: its values stay as a problem and a conflict.

Since 0.7.0 it is the rule: such an edit is [parked](../park-after-restore.md), and listed for the office.
