# A down node that no salvage has searched is called safe to switch off (open)

**Found by.** The independent test of the recovery tools.

**Symptom.** During a restore, `node retire --wait` printed that for down nodes with the only copies of 13 uploads. `finish-restore` does not wait for
a retired disk.

**Cause.** The restored index cannot tell a node that was removed after the backup from one that is down and holds newer uploads. The operator's `node
retire` is the only statement of the first.

**Alternatives.** Refusing the verdict was built and undone: it broke the documented retirement of removed nodes, and its test in test/restore. The
command now says that the disk was not searched. That disk deletes nothing, and is salvaged if it returns.

**Tests.** `TestKnownBugDownNodeIsCalledSafeToSwitchOffBeforeItIsSearched` in test/salvage is expected to fail.
