# A hold or a gap in the log left a destroyed photo public at the mirror

**Found by** an independent test of the clients and connectors.

**Symptom.** During a hold, a public photo was destroyed, or made private and then replaced. After `mirror accept`, anyone could still read its copy by its version ID. A gap in the log had the same effect.

**Cause.** A hold skipped the step that makes [noncurrent copies](noncurrent-copy-stays-public.md) private, and neither a held task nor a scan repeated it.

**Fix.** A change in the log takes that step during a hold too, since it replaces and deletes nothing. A held task, a retry and a scan cannot know what has happened, and always take it if the destination has versions.
A last phase of each scan lists the destination's versions, and covers the keys behind a delete marker.

**Cost.** At a destination with versions, a scan needs one more listing for each key, and a read for each noncurrent version. It also makes private the noncurrent copies of versions that are still public at the source.

**Rejected.** A task for each key behind a delete marker, which would count as a delayed delete.

**Tests.** `TestChangesOutsideTheLogLeaveNoPublicNoncurrentCopy` and `TestNoncurrentCopyIsRestrictedAlthoughTheMirrorLags`.
