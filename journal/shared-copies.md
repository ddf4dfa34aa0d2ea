# Copies that share blobs

## Problem

S3 has no rename, so an album move is a copy and a delete for each photo, and a change of `Cache-Control` is a copy onto itself. Release 0.4.0 read and wrote every byte for both:
1.4 GB of writes to move 200 photos, and over 3 s for 1 GiB.

The index already counted the versions that share a list of blobs, for the undo. The hard part is the **label** of each blob on the data disks: its bucket and key in the clear, and a sealed descriptor
with the metadata and the tags. After a move, the disks keep the name of an object that has been deleted, and `check-erased` promises that they do not.

## The copy

A shared copy is a `PutObject` that names its source instead of blobs. Conditions, retries, access checks, locks, quotas and events therefore needed no change. The state machine reads the source when it applies the command.
A delete of the source is thus before the copy, which is then refused, or after it, and then only lowers a count. After a refusal the gateway copies the bytes of the manifest that it has read, as it always did.
No timeout takes part. `RewriteObject`, which served only a copy onto itself without versioning, remains for old logs.

The index refuses to share what must not spread: blobs under a data key that a re-encryption has refused, which its walk could miss, and blobs whose descriptor it does not track.
It also refuses a `STANDARD` copy of a coded version, because stripes never return to replicas.

## The label

| Option | Verdict |
|---|---|
| Write a new label, and no bytes | Not built. A label is part of a checksummed record, in segments, upload logs, flash caches and fragments. Every holder would need a durable instruction to edit it, also one that is down, and a repair could bring the old one back. The descriptor's nonce is fixed for a blob's key, so a second descriptor would need other cryptography |
| Report the copy, and leave the rewrite to the operator | Rejected. A deleted name would stay for ever by default |
| Rewrite at once when the source is deleted | Rejected. It only moves the cost of each move by a few milliseconds |
| **Rewrite two days later, or when `check-erased` asks** | Chosen. The name leaves the data disks within the four days that it may stay in the index |

With labels as they are, "writes no bytes, ever" and "the former name is erased" exclude each other. A move therefore writes nothing while the client waits, and once more in the background, however often the object is moved
in those two days, and not at all if it is deleted. A copy whose source stays, and a change of `Cache-Control` or `Expires`, never write. The first option would remove the remaining cost.

A version that its labels do not describe is a **linked copy**, and has a row under its first blob. A list that only linked copies hold is **stale**, and enters a queue by generation, so no clock decides what is covered.
The index does not keep the former key, because that would have to be erased in turn. `check-erased` therefore cannot limit the rewrites to its prefix.

Only a gateway can seal blobs, so gateways claim the due copies from the leader, and use the command of the re-encryption. The claims are in the leader's memory, and a duplicate fails at its commit.
The release of a stale list is a late part of an old deletion. Each record of the generation log names the oldest such deletion, and the check then waits for that generation too.

Each copy also writes a small [record for the salvage](bugs/salvage-omits-shared-copies.md). The measurements below precede it.

## Wrong guesses

- We let every copy of a multipart object keep its ETag. S3 and release 0.4.0 give it the MD5 of its bytes, and the history checker relies on that, as other programs may.
  A source of up to 16 MiB is now read and hashed, and still shared. Beyond that, hashing would exceed the goal of 50 ms.
- We then hashed and shared a source of any size when the copy named another checksum algorithm. A copy of 400 MiB that a small PUT overtook got 503, because only an upload can be
  [backdated](backdated-writes.md). Above 16 MiB such a copy writes its bytes again.
- A rewrite that a delete overtakes leaves orphans with the deleted key, in a later generation than the delete. The re-encryption had the same gap for objects of one blob.
  Both now create their internal upload before they check the version, and the proof of erasure already waited for such uploads.
- The generation log covered two hours, and an older time used its oldest record, "which only asks for more". With stripes and copies it asks for the rewrite of everything that was deleted until two hours ago,
  so a daily check would never pass. The log now keeps an hourly sample for 43 days.

## Not built: UploadPartCopy

The AWS CLI copies an object of 8 MiB or more in parts, which still writes the bytes. A part could name a range of its source, and a completion that covers the whole source could share it. Any other completion would then have to copy
all its bytes in one request, and could outlast the client's timeout. Counts for single blobs would avoid that, but a part's ETag needs its MD5, so the bytes would still be read.

## Result

Three data nodes on one disk, with all processes and the client on three cores of a machine with a load average of 40 to 60. The releases alternated three times, and every object was read back.
The bytes are all that the data nodes' processes wrote, including their recovery log and their network traffic.

| | Release 0.4.0 | Shared |
|---|--:|--:|
| One CopyObject of 14 KB with boto3, median of 50 | 5.0, 21.0, 5.9 ms | 4.1, 5.3, 5.4 ms |
| Of 2 MB | 12.9, 14.7, 14.6 ms | 4.3, 4.8, 6.2 ms |
| Of 1 GiB, once | 3,442, 3,079, 3,724 ms | 10.6, 10.9, 13.0 ms; the slowest of 60 more took 30 ms |
| `aws s3 mv --recursive`, 500 of 14 KB | 3.8, 4.1, 6.6 s; 56–60 MB | 4.0, 4.2, 4.4 s; 30–34 MB |
| 200 of 2 MB | 3.3, 2.8, 3.1 s; 1,420 MB | 1.8, 2.2, 2.6 s; 8–15 MB |
| `aws s3 mv` of 1 GiB, with `multipart_threshold = 5GB` | 4.1, 3.7, 4.5 s; 4,300 MB | 0.8, 0.8, 0.9 s; 0–2 MB |
| The same with the CLI's defaults | 4.6, 4.0, 5.2 s; 4,300 MB | 4.3, 4.4, 5.0 s; 4,300 MB |

Small objects gain nothing in time: the copy itself was already as short as the CLI's own work for each object.

## Under faults

Ten clients moved objects of 14 KB to 9 MB between a bucket with versioning and one without, in both kinds of class, on seven data nodes with the code 4+2. They also copied objects onto themselves, and raced copies against the
deletes of their sources. The grace period was 8 s and the erasure interval 1 s, so rewrites and stripes followed every move. The leader, gateways and data nodes were killed or paused every few seconds.

| Run | Faults | Moves | Self-copies | Copies that won a race | `check-erased` passed after |
|--:|--:|--:|--:|--:|--:|
| 1 | 9 | 991 | 196 | 144 | 26 s |
| 2 | 17 | 938 | 211 | 154 | 31 s |

Every read had the right bytes, and `fsck --deep` was clean. When the check passed, a search of the data disks found the 60 live keys and no other.

The cluster test first searched the disks with decryption, and found a former key after the holder `copy` had cleared, in 4 of 11 runs with the race detector. That was a segment of the recovery log, which the check still named
as a holder: a search without decryption found nothing in the eight runs that made both, and forcing a segment gave the match each time.

## Which copies read or write bytes

| The copy | Reads the bytes | Writes them |
|---|---|---|
| Has a multipart source of up to 16 MiB. Its ETag is then the MD5 of its bytes, as in S3 | Yes | No |
| Names another checksum algorithm | Yes | Above 16 MiB |
| Goes from a coded storage class to `STANDARD`, which is also the class of a copy that names none | Yes | Yes |
| Has a source from before release 0.4.0, or asks for encryption and has a source under a former data key | Yes | Yes |
| Is an UploadPartCopy | Yes | Yes |

- The AWS CLI uses UploadPartCopy from 8 MiB on. For free moves of videos, run `aws configure set s3.multipart_threshold 5GB`.
- The copy of a multipart object above 16 MiB keeps its ETag and its parts. So does a copy of any size that replaces its own source in a bucket without versioning.
- A copy within one key is atomic, and gets 412 if its source changes meanwhile.

## The pace of the rewrites

The rewrite begins two days after the source has gone, which is two periods of `photostore meta --erasure-interval`. An object that is moved again or deleted in that time costs nothing more.
Each gateway rewrites four objects at a time, and obeys `photostore background cap` and `pause`. If a former key is still stored after four days, the status says why, and the alert
`PhotostoreCopyRewriteOverdue` fires. `photostore_index_stale_labels` counts the sources whose copies wait.

`check-erased` does not wait for the two days. It starts the rewrites for all sources that were deleted before its time, whatever its prefix, and names the holder `copy` until they have ended.

## Further cases and limits

- The copy of a multipart object above 16 MiB keeps its ETag and its parts.
