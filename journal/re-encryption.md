# Re-encryption

## Problem

The manual said to copy an object onto itself. That is a new upload: a public photo became private, AWS CLI 1 dropped the metadata and tags, and the old
versions stayed as they were. Nothing counted the objects that needed it.

## Decision

No S3 request can keep a version's ID and time, so the index has a command that replaces only a version's blobs (e3d3302). It requires the first blob
that the command read. The attributes never travel with it, so a concurrent change to the tags or the ACL needs no check at all.

## Restores

A backup from before the re-encryption names blobs that have been collected since. Treated as new uploads, the re-encrypted blobs of an old version would have
become the key's current version. Their descriptors therefore name the version and its time, and salvage gives that version its bytes back in place.

## Result

One virtual machine with 8 cores ran a local cluster and the command.

| Objects | Concurrency 16, three runs | Concurrency 64, one run |
|---|--:|--:|
| 30,000 of 4 KB | 1,410, 1,650, 1,670 a second | 3,240 a second |
| 600 of 2 MB, from the page cache | 467, 427, 431 MB/s | 550 MB/s |

Counting took 19 s for 4 million versions. The default stays at 16, because the command's reads and writes compete with the clients'.
At that rate one host needs about 27 days for each petabyte.

## Speed

All bytes pass through the host that runs the command, and `--concurrency` (16) bounds that load. On one machine with 8 cores that also ran the cluster, it re-encrypted
430 MB/s of photos or 1,600 small objects a second. The former blobs use space until the grace period has passed.

## Further cases and limits

- All bytes pass through the host that re-encrypts, at about 430 MB/s on 8 cores. The former blobs use space until the grace period has passed.
