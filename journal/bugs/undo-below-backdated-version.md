# `undo` missed a removed version below a backdated write

**Found by** the second independent test of the operator's tools.

**How it showed.** A PUT overtook a large copy, and the version before both was removed. An undo to the time of that version hid the key or published an outdated version, instead of reporting `unknown`.

**Cause.** `backdateObject` stored no `Origin`, so its version looked like one from before format 4.

**Fix.** A backdated version gets its successor's predecessor.

**Cost.** A few bytes in each backdated version.

**Test.** `TestBackdatedVersionRecordsItsPredecessor` in `internal/meta/index`.
