# A flipped bit in `.flash-directories` let `check-erased` pass

**Found by** the independent test of recent fixes.

**How it showed.** One bit of a path flipped, and the node restarted without that `--flash-dir`. `check-erased` passed while the directory still held deleted objects.

**Cause.** Only a JSON error [counted as damage](damaged-flash-list-is-forgotten.md), and a missing directory counts as erased.

**Fix.** The array has the list twice, and a checksum. The node rewrites it from any two of those three that agree, and otherwise reports damage. Earlier releases can still read the array.

**First attempt.** With the checksum alone, `check-erased` failed as documented, but the deleted bytes stayed until an operator found the directory.

**Limit.** Damage to a path from before the node's first start with this release is not detected.

**Test.** `TestNoFlippedBitHidesAListedFlashDirectory`.
