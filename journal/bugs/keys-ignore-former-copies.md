# After an upgrade, --keys did not publish what release 0.3.0 had copied back

**Found by.** The independent test of the fixes to the recovery tools.

**Symptom.** `copy-back --keys` exited with 0, and a `copied-private` photo stayed private.

**Cause.** The command [required a receipt](keys-publish-private-copy.md) that release 0.3.0 did not write.

**Fix.** Without that receipt, it reads the descriptor of the version's last blob. That shows whether salvage wrote the blob from a public upload, and no
client can set it. If the upload has a newer release's receipt for another version, the key stays private.

**Cost.** One read from a data node for each such key. The command fails if no holder answers.

**What remains.** A re-encryption replaces the descriptor, so such a version needs an S3 client to become public.

**Tests.** `TestConfirmedKeysPublishCopiesThatHaveNoReceipt` in test/salvage.
