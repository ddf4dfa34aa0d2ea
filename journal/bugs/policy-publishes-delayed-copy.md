# The destination's policy published a deleted object during `--delete-delay`

**Found by** an independent test of the clients and connectors.

**Symptom.** Both sites had a policy for a public prefix. A deleted object stayed readable at the destination for the whole delay, and the status showed no failure.

**Cause.** The mirror reset the copy's ACL, which a policy overrides.

**Fix.** The mirror reads the destination's policy, and confirms a matching statement with an unsigned request. A grant with a condition counts as public. If the bucket has versioning,
the mirror adds the delete marker at once, which hides the object and keeps its version. Otherwise nothing can both hide and keep it, so the mirror keeps it and reports the key as failed, with the remedy.

**Cost.** One to three more requests for each delayed delete. Such a version is noncurrent from the start, so the destination's lifecycle rules decide how long it stays.

**Test.** `TestDelayedCopyThatAPolicyPublishesIsHiddenOrReported`.

**Rejected.** Moving the copy to another key, which a policy for the whole bucket publishes too. Editing the operator's policy.
