# A backup from before the first upload lacked the first data key

**Found by** the review of [the fix for rotated keys](data-key-newer-than-backup.md).

**How it showed.** The first data key sealed objects although the only backup did not hold it. With the metadata disks and the cluster secret lost, they could not be decrypted.

**Cause.** The first upload created that key, and cannot wait for a backup.

**Fix.** The command that initializes a cluster, or raises it to format 4, carries the first key, so no copy of the index in that format precedes it.
An adoption takes its keys from the data disks. In formats 2 and 3, `backup` and `backup --follow` create the key before they copy.

**First attempt.** Only the backup created the key. That missed `--allow-stale`, which commits nothing.

**Cost.** None.

**Open.** A backup of format 1, or a stale one of a cluster of format 2 or 3 without any upload, lacks the key that the upgrade creates
(`TestKnownBugBackupBeforeTheUpgradeLacksTheFirstDataKey`). The only secrets in such a backup are access keys, and a data key that is derived from those
would be known to clients. `status` reports no backup until the next one.

**Test.** `TestBackupBeforeTheFirstUploadHoldsItsDataKey` and `TestStaleBackupBeforeTheFirstUploadHoldsItsDataKey` in `test/metagroup`.
`TestKeysUnderAMissingSecretStayUntilItReturns` needs two keys that its backup lacks, and now gets both by rotation.
