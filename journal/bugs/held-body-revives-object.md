# A PUT whose body a proxy held revived a deleted object

**Found by** independent tests of the core and of the clients, with boto3, mc and rclone.

**Symptom.** The header arrived on time. The client gave up and deleted the key, and the rest of the body then committed.

**Cause.** Only the header's arrival was compared with the date, and the wait for the body counted as proof that the client was still sending.

**Fix.** From format 6, a request whose last byte is late carries the log index that was known 250 ms after its header. The date rule applies to its client's changes above that index.
Only bytes beyond what buffers can hold, 80 MiB, show that the client was still sending.

A PUT that [can be backdated](slow-upload-refused.md) precedes such a change, and another one is refused.

**Cost.** A live upload that cannot be backdated gets 503 if the same access key and address change its key meanwhile, with a date that is 2 s later. The gateway receives the same bytes in both cases.
A slow upload costs the index some seeks, which the prefetch makes in parallel.

| Option | Outcome |
|---|---|
| Judge every change by the last byte | Rejected: a client that uploads, deletes and uploads slowly would be refused |
| Order the change and the header by the leader's time | Rejected: a slow commit makes a later change look earlier |
| Refuse a large upload too | Built first, and [replaced](slow-upload-refused.md) |

**Tests.** `TestLateWriteMatrix`, and `TestPromptWriteMatrix` for the other side.
