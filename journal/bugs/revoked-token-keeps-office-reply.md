# A revocation did not end a JSON reply that was being sent

**Found by** a model testing access control. Ten seconds after its revocation, a token read the remaining 3.6 MB of a reply.

**Cause.** The server looked at the token's watch once, before it wrote the reply.

**Fix.** The end of the watch now ends the write. A client that has only shut its sending side still gets all of it.

**Cost.** Not measured.

**Test.** `TestARevocationEndsAJSONReplyThatWaitsForItsLink`.
