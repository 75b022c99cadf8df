# Who reads a shared tablet

A store's users share one copy, so that the next shift can start without a link. Each should read only what their own token covers, also before their first sync.

## Knowing the scopes

| Option | Against |
|---|---|
| Refuse reads until each user has synced | The next shift could not start offline |
| Go by the token's `read` claim | A provider's token has roles |
| Have the server tell each user's scopes at a sync | It says nothing of a user who is new to the tablet, who is the one that matters |
| **Have the server tell which roles read what** | Every tablet learns the roles' names and read scopes |

We took the last. `internal/format/scopes` is the code that servers and tablets now share. A request has a sum of the rules, apart from the roster's, so that a long list of roles is not sent again with each change of nodes.
The store keeps each user's last scopes, for an app that names its user and has no token at hand.

## Hiding the rows

| Option | Against |
|---|---|
| Purge at the sign-in | The last user could not come back offline |
| A table of hidden tables | It needs a write, which a full disk refuses |
| A function in the file's view | Every store would pay for it, and other tools could not read the view |
| **A temporary view on the reading connection** | A query that names `main.records` has to be refused |

A store with one user has no such view, and behaves as before. A user still sees a record that holds only their own unsaved work, since a token may write what it cannot read.
An edit has seen only what reads show, so a hidden record counts as one outside the needs.

This keeps an honest app from showing the wrong records. It is no boundary against the app, which has the file and its key.
