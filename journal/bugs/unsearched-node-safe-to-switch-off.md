# A down node that no salvage had searched was called safe to switch off

**Found by.** The independent test of the recovery tools.

**Symptom.** During a restore, `node retire --wait` printed that for down nodes with the only copies of 13 uploads. `finish-restore` does not wait for
a retired disk.

**Cause.** The restored index cannot tell a node that was removed after the backup from one that is down and holds newer uploads. The operator's `node
retire` is the only statement of the first.

**Fix.** Until the restore is finished, the node retires, but `--wait` exits with 1 and says that its disk must be started or kept. That disk deletes nothing,
and is salvaged if it returns.

**Cost.** A script that retires removed nodes during a restore must omit `--wait`, as the manual does.

**Alternatives.** A warning beside the verdict was tried first, and left the exit status 0.

**Tests.** `TestDownNodeIsNotCalledSafeToSwitchOffBeforeItIsSearched` in test/salvage.
