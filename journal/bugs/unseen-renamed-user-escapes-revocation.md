# unseen-renamed-user-escapes-revocation

- **Found by:** An independent tester (a model). 0.5.0's list has it as `renamed-user-escapes-revocation`.
- **How it shows:** The operator revokes `ana`, whom no node has seen. She is renamed, and then syncs for the first time.
- **Cause:** No token that a node ever sees [has both the name and her id](../renamed-users.md), so she looks like any new user.
- **Safe refusal:** `device revoke` and `erase` put such a name in force, and then exit 1 and ask for the id, unless `--accept-unseen` is given. She can still sync until her id is revoked, but no command has reported success.
- **Cost:** With an identity provider, scripts that revoke names or ids before their first sync need the flag.
- **Test:** `TestARevocationHoldsAgainstAnotherCaseAndARename`.

None of these was built:

| Option | Against |
|---|---|
| Refuse a name that no node has seen | Nobody could be revoked before their first sync, by id either, and she would sync all the same |
| Refuse all new users while such a name is revoked | One leaver or one misspelt name shuts out every new employee |
| Ask the provider's directory | OpenID Connect has no such call, so each product needs its own interface and an administrator's credential |
