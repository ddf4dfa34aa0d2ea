# Retention removed the last intact checkpoint in favour of a damaged one of release 0.3.0

**Found by** the independent test of recent fixes.

**How it showed.** Three checkpoints had expired: an intact and a damaged one of release 0.3.0, and a damaged newer one. `backup --follow` removed the first, so none could be restored until it had written another.

**Cause.** The [search for the newest intact checkpoint](damaged-checkpoint-blocks-retention.md) took one without `checksums.json` for intact.

**Fix.** Such a checkpoint is read against the checksums in its manifest. That costs one read of it.

**Limit.** The manifest describes the decrypted files, and the command has no recovery key. An encrypted checkpoint of release 0.3.0 therefore counts as intact, unless a newer expired one is damaged.
Otherwise a shorter `--retention` could not free a full disk after the upgrade.

**Test.** `TestRetentionVerifiesACheckpointWithoutAChecksumsRecord` in `internal/meta/archive`.
