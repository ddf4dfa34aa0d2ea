# A power loss turned the check of the manifest off

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** A follower lost power some seconds after a flush, and one bit in its manifest's last record flipped. It started, and
answered 404 for a third of the acknowledged objects, as [before that check](damaged-manifest.md).

**Cause.** `synced-manifest` was truncated and rewritten without a sync, so a power loss left it empty, which meant "no check". It also
named a new manifest before Pebble's marker did.

**Fix.** The file is gone. [The check for gaps](lost-write-ahead-log.md) uses only what the database itself stores, so it also works at the
first start on an older release's directory. Its cost is recorded there.

**Alternatives and wrong guesses.** The first version assumed that the file could only be behind after a power loss. A busy member
rewrites it more often than the kernel writes it back. The second version replaced the file durably, for two more syncs in each flush and compaction.

**Test.** `TestDamagedManifestIsRefusedAfterPowerLoss` cuts the power before every write of a start.
