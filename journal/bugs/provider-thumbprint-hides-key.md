# A provider's sound key was skipped for its certificate's sake

**What happened.** Tokens signed by a key with a hex `x5t` (older Auth0, WSO2) or a negative serial number in `x5c` were refused as `unauthorized`, at which tablets stop. Nothing said why.

**Cause.** The whole key went to `jwkset`, which parses and compares certificate data that no signature's check uses, and each key that it refused was skipped in silence.

**Fix.** `readKey` reads only the key's id, purpose and numbers, so nothing else that a provider publishes can matter. Blanking the four `x5` members would have left unknown `key_ops` and members of the wrong type.
A key that is still unreadable is logged once, and a token that names it is refused with the cause. It raises no alarm in `status`: a provider may publish kinds of key that it never uses for us.

**Tests.** `TestASoundKeyCountsWhateverIsPublishedBesideIt`, `TestARefusalNamesAKeyThatCannotBeRead`.
