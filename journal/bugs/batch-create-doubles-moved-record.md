# A create-if-absent made a second copy of a moved record

**Found by** a model testing release 0.3.0.

**How it showed.** A nightly batch of puts with `require_hash` 0 made a moved order again in its old region, and dropped its redirect.

**Cause.** Any such put outside a call was taken for a 0.1.0 tablet moving the record back.

**Fix.** A submission says if it came by version 2, and the leader knows the office's own. Only a put by `/v1/sync` that has a place, as every move's does, replaces a redirect. The flag marks the new protocol and not the old, so that a 0.3.0 node's tablets can move records back during an upgrade.

**Cost.** A move back that a 0.1.0 tablet has sealed, and sends only after its library's upgrade, became a problem: see `restore-fails-old-tablets-move-back`. A 0.1.0 tablet's own create-if-absent with a place is still the same bytes as a move back. Doubles that exist cannot be told from records that share an id, so they are not mended.

**Test.** `TestARedirectLeadsToItsOwnRecord`.
