# A tag with U+FFFF kept a mirror's copy public

**Found by** an independent test of the clients and connectors.

**Symptom.** An upload had a tag with U+FFFF. GetObjectTagging returned a document that no SDK could parse, and the mirror's copy stayed public after the object had become private.

**Cause.** There were two. The check of a tag admitted U+FFFE and U+FFFF, which XML 1.0 lacks. And the mirror changed an ACL only after everything before it had succeeded, so a refused
upload or a full destination also kept the former, public copy of a private object readable.

**Fix.** Such a tag gets `InvalidTag`. Whenever an attempt for a private object fails, `restrictStaleCopy` reads the copy's ACL and makes it private, except during a hold.

**Cost.** One more read of the ACL for a key that fails. An object that already has such a tag keeps it until its tags are replaced.

**Tests.** `TestTagThatXMLCannotCarryIsRefused` and `TestCopyBecomesPrivateAlthoughItsUploadFails`.

**Rejected.** Comparing the ACL before the tags, which covers only that one failure. Returning U+FFFD for a stored U+FFFF, which names another tag.
