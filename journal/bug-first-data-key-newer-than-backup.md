# A backup from before the first upload lacked the first data key

**Found by** the review of [the fix for rotated keys](bug-data-key-newer-than-backup.md).

**How it showed.** The first data key sealed objects although the only backup did not hold it. With the metadata disks and the cluster secret lost, they could not be decrypted.

**Cause.** The first upload created that key, and cannot wait for a backup.

**Fix.** `backup` and `backup --follow` create the first key before they copy, if the cluster has none.

**Cost.** One commit, once. `--allow-stale` commits nothing, and format 1 has no data keys, so such a backup can still lack the key (open: `TestKnownBugStaleBackupBeforeTheFirstUploadLacksItsDataKey`).

**Test.** `TestBackupBeforeTheFirstUploadHoldsItsDataKey` in `test/metagroup`. It replaces an expected failure that recorded a backup's time in the state machine without running a backup.
`TestKeysUnderAMissingSecretStayUntilItReturns` needs a backup without any key, and now takes it with `--allow-stale`. Its assertions are unchanged.
