# An overwritten photo stayed public at a mirror with versioning

**Found by** a review of the known limits, on real processes.

**Symptom.** The source had no versioning, so an overwrite destroyed a public photo there. At the destination anyone could still read it with its version ID.
The same held for a noncurrent version that a lifecycle rule of the source had removed.

**Cause.** Only a delete, or a change of the ACL or the tags, made [noncurrent copies](noncurrent-copy-stays-public.md) private.

**Fix.** An expiry does so too, and so does an upload if the source may have kept no version and the destination has versions. The mirror asks for a bucket's versioning once,
and notices a later start by the version ID in a response. After a plain overwrite it stops at the first private version. A retry, a recheck and a scan visit all of them,
so a scan also corrects what an earlier release has left.

**Cost.** From a source without versioning to a destination with it, each upload needs a listing, and an overwrite up to three requests for ACLs. Other pairs of buckets pay nothing for an upload.
Each expiry needs a listing and a read for each noncurrent copy.
If the access key may list versions but not use their ACLs, an overwrite now counts as failed, as a delete did already, and the error names the two rights. Ignoring that refusal would leave a destroyed photo public without a report.

**Tests.** `TestOverwriteLeavesNoPublicCopy` in `test/mirror`, and `TestNoncurrentCopyIsRestrictedAlthoughTheMirrorLags`.

**Rejected.** Visiting every version after each overwrite, which is quadratic for a busy key. Caching the destination's versioning for a minute, which misses the overwrites of that minute.
