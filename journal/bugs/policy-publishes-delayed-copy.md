# The destination's policy published a deleted object during `--delete-delay`

**Found by** an independent test of the clients and connectors.

**Symptom.** Both sites had a policy for a public prefix. A deleted object stayed readable at the destination for the whole delay, and the status showed no failure.

**Cause.** The mirror reset the copy's ACL, which a policy overrides.

**Fix.** The mirror reads the destination's policy, and confirms a matching statement with an unsigned request. A grant with a condition counts as public. If the bucket has versioning,
the mirror adds the delete marker at once, which hides the object and keeps its version. Otherwise it copies the object into an unfinished multipart upload of the same key, checks the listed size,
and deletes the object. The end of the delay or a new object aborts that upload, and a hold keeps it. If the store refuses the upload, the mirror keeps the object and reports the key as failed, with the remedy.
The first fix only reported every such key, and left it public.

**Cost.** One to three more requests for each delayed delete. Such a version is noncurrent from the start, so the destination's lifecycle rules decide how long it stays.
The move into an upload takes about ten requests and a copy inside the store. That store's expiry of uploads can end it before a longer delay, and a recovered object has a multipart ETag.

**Test.** `TestDelayedCopyThatAPolicyPublishesIsHiddenOrReported`, and `TestDelayedCopyUnderAPublicPolicyWaitsInAnUpload` in `test/mirror`.

**Rejected.** Moving the copy to another key, which a policy for the whole bucket publishes too. Editing the operator's policy. Deleting at once, which gives up the delay.
Enabling versioning, which cannot be undone and would keep every deleted photo for ever.

**Still open.** A store that refuses multipart uploads leaves the copy public, and the key counts as failed (`TestKnownBugDelayedCopyStaysPublicAtAStoreWithoutUploads`). A store that expires uploads sooner than the delay
loses the hidden copy early, without a report (`TestKnownBugHiddenCopyExpiresBeforeItsDelay`). A further part would renew the upload at a photostore, but not under a lifecycle rule, which counts from its creation. That was not built.
The move stays, because without it every such copy is public for the whole delay.
