# After a rename, a full destination had the object under neither name

**Found by** a review of the manual, which called it a limit.

**Symptom.** A client copied an object and deleted the original. The mirror's destination was full, so it took the delete and not the upload. A disaster would then have lost an old object.

**Cause.** Deletes pass waiting uploads on purpose, because they may be what frees the space.

**Fix.** `pendingUploads` knows the size and ETag of the changes that precede a delete in the queue. A delete whose copy has the same content waits for that upload, and its copy becomes private meanwhile. From 5 MiB
on, the size alone decides, because a multipart copy has another ETag. All other deletes still pass, and so does that of [a copy that a policy publishes](rename-at-a-quota-never-converges.md).

**Cost.** While earlier uploads are pending, a delete needs a HEAD, and each of those uploads one more lookup. A destination that is full and gets only renames frees no space by itself.

**Test.** `TestRenamedObjectKeepsANameAtAFullDestination`.

**Rejected.** Holding every delete behind every upload, with which a full destination never recovers.

**Correction.** A task reads the key's present state. An earlier task of the old name, as for a change of its tags, therefore deleted it before the upload was known. A task that is not the delete's own now waits
until the mirror has read the log up to its lookup, and then considers every queued upload. The test is `TestRenameAfterAPendingChangeKeepsTheOldName`.
Such a delete, which includes an expiry, costs a HEAD and up to one poll of the log. It also waits for a later upload of the same content. Skipping the earlier task would not
have been enough, because one page of the log merges the change and the delete into one task that precedes the upload.
