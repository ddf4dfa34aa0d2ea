# An object that was made private and then deleted stayed public at a mirror's destination

**Found by** the independent test of clients and connectors.

## How it showed

With `--delete-delay=24h`, PutObjectAcl `private` and an immediate DeleteObject left 9 of 10 copies public. `IgnorePublicAcls` after the delete left all 10 public.

## Cause

A worker reads only the key's newest state. If that was absent, it delayed the delete and dropped the earlier changes.

## Fix

The source no longer has the ACL, so the worker makes the copy private if one of its tasks may stand for such a change: a change of the ACL, an overwrite that is not known to be public,
a held change, a delete that a comparison finds, or a comparison of a bucket that ignores public ACLs. If that fails, the key counts as failed, and the delay still starts.

Making every delayed copy private would be simpler, but would lose the ACLs after an accidental delete, which the delay is meant to undo.

The independent test of the fixes found that this failed for a key without the right to read ACLs, even with `--skip-acls`. With that option, only a comparison or a retry now checks the ACL
(`TestDelayedDeleteWithSkipsACLsNeedsNoACLPermission`). The first version omitted retries, so a copy stayed public after a failed comparison (`TestRetryWithSkipsACLsChecksTheDelayedCopy`).

**Cost:** four requests for such a delete. A copy in one of these cases can be private although its object was public until the delete.

## Test

`TestDelayedCopyIsPrivateIfItsObjectMayHaveBeen` in `internal/ops/mirror`.

## Open cases

The copy stays public during the delay in three cases, each seen on real processes. `TestKnownBugDelayedCopyStaysPublic` shows the first two. No fix was built.

- The removal of the public version promotes a private one, and the key is deleted before the mirror reads it. The log does not say what a removal promotes.
- The destination has ACLs disabled at the delete, and enables them during the delay.
- Release 0.3.0 queued the change, so its task looks like that of a plain delete.
