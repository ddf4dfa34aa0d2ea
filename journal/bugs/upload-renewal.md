# An internal upload expired while its transfer was running

**Found by** `TestCodedObjects`, in one of two runs with the race detector and a grace period of 4 s.

**How it showed.** `finish-restore` stopped with "the upload was idle for too long" while it stored a coded object again.

**Cause.** An internal upload expires after one grace period without a command. A transfer renewed it only between two reads of its source, which had three gaps:

1. It renewed only after its first blob. A PUT has no upload before that, but `ReplaceBlobs` creates its upload first, so nothing renewed it for the whole first blob.
2. It did not renew during a read, such as the decoding of a stripe, nor while it waited for memory or for a data node.
3. It renewed when the generation in its client's state had changed. The client of an admin command learns that only from responses, and an idle one receives none.

The failed run left no trace that shows which wait was the long one. Re-encryption and the rewriting of shared copies use the same code.

**Fix.** A goroutine renews the upload once in each generation, from its creation until the transfer returns. All renewals of one store share at most eight queries a second, which keep the generation current.
The calls between reads are deleted.

**Cost.** A transfer with an upload, which for a PUT means more than 8 MiB, has one more goroutine and a timer. A silent client's upload now ends with its connection, after 60 s, even if the grace period is shorter.
The upload of a stopped or paused process expires as before.

**Tests.** `TestReplaceBlobsRenewsItsUploadWhileItWaitsForTheFirstByte` and `TestRenewsItsUploadWhileASlowClientSendsABlob` block a read until the renewal is committed. Their client learns a generation only from a query.

**Options that failed.** Renewing between reads from the first byte on closes only the first gap. Running the test without the race detector hid the failure.
