# The example app lost work in ways that its copies would too

**Found by** an independent tester (a model), who used it in Chromium as a new user would.

| What happened | Cause | Fix |
|---|---|---|
| A second photo replaced the first, and **Send again** replaced the office's | Photos went into one field, by a patch | They are appended to a list, and only appends are offered again |
| **Done** closed an order that had gone to another crew | Its condition named the status alone | It also requires the assignee |
| The next user of a browser discarded a note's only copy, or sent it as his | Problems were shown without their author | Only the author gets the buttons. The page says who is signed in, and has a sign-out |
| "Up to date" was shown while photos were missing | It is about records | The page counts the photos still to come |
| Photos never arrived on a slow link through `grouplog dev` | Go's HTTP/1 server drops the rest of a request once the reply begins, and a node sends a heartbeat after a second | The proxy enables full duplex |

The case `example-app-crews` plays the first four, and `TestDevPassesOnAnUploadThatOutlastsAHeartbeat` the last.
