# Timing the other S3 operations, and copying an object onto itself

[Copies that share blobs](shared-copies.md) has since replaced the decision below.

## Problem

The main job times only PUT and GET. `go test -run '^$' -bench . -benchtime 6x ./test/s3api` times the other
operations one at a time, with 3 metadata and 3 data nodes on one disk, to find any that costs far more than it must.

Milliseconds, as the range of three runs on a shared 32-core machine at a load average of about 14. Uploads and
copies use aws-sdk-go-v2; downloads use net/http with its signer and come from the gateway's cache.

| Operation | 4 KiB | 2 MiB | 64 MiB |
|---|--:|--:|--:|
| Put | 3.3-4.9 | 16-22 | 205-250 |
| Multipart, parts of 8 MiB at once | 8.8-14 | 21-30 | 144-179 |
| Copy | 3.4-5.3 | 12-15 | 130-172 |
| Get | 0.8-1.1 | 1.6-2.3 | 27-32 |
| Presigned GET | 0.8-1.2 | 1.6-2.7 | 24-37 |
| Public GET | 0.7-1.1 | 1.6-2.3 | 23-24 |

For 1 and 1,000 keys, DeleteObjects took 2.2-2.7 and 12-15 ms, and a listing 1.6-1.7 and 3.5-5.0 ms. In one boto3
upload of 10,000 one-byte parts, the median part took 12 ms among the first hundred and 9 ms among the last.

A small multipart upload is three commits, and a copy of 64 MiB is close to the 110 ms that MD5 needs at 0.6 GB/s.
The one large gap was the copy of an object onto itself, which is S3's only way to change `Cache-Control` or
`Content-Type`, and which rclone uses to set a modification time. It read and wrote every byte.

## Options

- **Share blobs between any source and copy.** This needs reference counts, and each stored blob names one bucket
  and key for recovery without the index (I10). Not built.
- **Pass the blobs on when the copy replaces its source.** They keep one owner and one key. `wire.RewriteObject`
  does this for the current null version while versioning is not enabled. Chosen.

Old and new alternately, three runs each; the two builds also differed in unrelated commits:

| Copy onto itself, ms | 4 KiB | 2 MiB | 64 MiB |
|---|--:|--:|--:|
| New blobs | 9.7, 10.2, 8.8 | 28, 32, 27 | 249, 241, 237 |
| `RewriteObject` | 7.0, 5.5, 4.5 | 8.1, 5.6, 4.2 | 6.9, 4.9, 4.4 |

In a bucket with versioning enabled the old version keeps its blobs, so that copy still moves every byte.
