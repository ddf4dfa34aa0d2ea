# `check-erased` certified objects that had been brought back

**Found by** independent tests of the operator's tools and of the manual.

**How it showed.** `undo` or `restore --until` took back a mistake, and with it a user's deletes. The check exited with 0 while GETs returned those photos.

**Cause.** It counted no current version, and knew only the restores that begin a new lineage.

**Fix.** A version that either command brings back records the target time, also without versioning. If a target precedes `--before`, each such version is a holder.
The index cannot tell a requested delete from the mistake, so the operator deletes what must go, and states the rest with `--keep-restored-objects`.
The removal of such a version is recorded like that of a sealed tag, so its grace period counts from then. A `--versions-gone` from before the last return or removal of such a version is refused.

**Rejected.** Counting only the returns after `--before` would certify the same photos a few days later.

**Cost.** About 7 bytes in the manifest of a returned version. What `restore --until` returned before format 6 has no record.

**Test.** `TestObjectsThatWereBroughtBackAreHolders`.

**Corrections.** An independent test of this fix found two returns that the check missed.

- With versioning, a returned tag relied on the record of its removal, which the return clears. Every version to which `restore --until` gives tags now records the target.
  The test is `TestVersionWithReturnedTagsRecordsTheRewindTarget`. `undo` does not take such a version for one that it has added (`TestVersionWithOnlyReturnedTagsIsNotFromAnUndo`).
- A copy of a returned version onto its own key lost the target, and now inherits it. The test is `TestSelfCopyKeepsTheRewindTarget`. So does [a copy to another key](erasure-check-ignores-moved-objects.md).
