# SeaweedFS kept a deleted photo in an upload after `--delete-delay`

**Found by** an independent test of [the fix that hides a delayed copy](policy-publishes-delayed-copy.md), which caused it.

**Symptom.** For a key with `+` or `%`, the unfinished upload stayed after the delay, although the mirror reported the delete as done.

**Cause.** SeaweedFS answers ListMultipartUploads with `EncodingType=url` and unencoded keys. The mirror decoded them, found no upload of its key, and aborted none.

**Fix.** A listed key also matches as it is. The listing has the key as its prefix, so the encoded form of another listed key is longer and cannot match.

**Cost.** None.

**Rejected.** Listing without an encoding, which fails for a key with a control character.

**Test.** `TestUploadIsFoundWhetherOrNotTheListingEncodesItsKey`.
