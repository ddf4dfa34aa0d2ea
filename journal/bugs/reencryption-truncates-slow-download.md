# A re-encryption truncated the slow download of a live object

**Found by** an independent test of expiry and collection.

**Symptom.** A download of 96 MiB outlasted the grace period while `data-key reencrypt` ran. It ended after 48 MiB, although nobody had deleted the object.

**Cause.** A re-encryption gives a version new blobs and releases the former ones. The download had read the manifest once. The background rewrite of a shared copy does the
same. Coding does not, because a blob keeps its ID and a failed read looks up its stripe.

**Fix.** After a failed read, a download or a copy resolves its version again. If that has other blobs and the same size, MD5 and date, it continues in them at the same offset.
It never continues in another version. The new blobs of a multipart object can be larger, so a download reserves its memory again.

**Cost.** One lookup after a failed read in the middle of a transfer.

**Tests.** `TestReaderContinuesInTheNewBlobsOfItsVersion` and `TestReaderNeverContinuesInAnotherVersion`.
