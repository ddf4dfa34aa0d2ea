# A mirror to a second site

## Problem

The only advice against the loss of a site was `rclone sync`. One pass over two billion photos lists for about 36 hours, and it copies an
accidental mass delete too. The goal was a copy on any S3 store that is at most 5 s behind at 8,000 writes a second, and that no client waits for.

## Options

These were decided by argument. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| What to send | Replay each command of the log | The order of all retries would matter, and after an outage the bytes of old versions are gone |
| | Send the current state of each changed key | Chosen. Tasks can repeat and merge |
| Where a backlog waits | In the metadata log | Members keep a few minutes of it at the peak, and must never wait for a mirror |
| | In the log archive | It is encrypted to a key that should stay off the cluster. Kept as `--archive`, for a start after the mirror itself was down |
| | In the mirror's own queue of keys | Chosen |
| A write without an answer | Conditional writes | Not every store has them, and a late `If-None-Match` PUT still succeeds after a delete |
| | Compare the key again later | Chosen, also for every task that a crashed process may have begun |
| Comparing objects | A digest in the copy's metadata | It changes the metadata, and can exceed its limit |
| | The ETag, headers, tags and ACL | Chosen. Multipart objects keep their part sizes, so their ETags are equal too |
| Consent after a restore | A flag | Left in a unit file, it would consent to every later restore |
| | A command that ends one hold | Chosen |
| The lag in the status | A heartbeat in the leader's memory | A dead mirror would vanish at the next election |
| | One small commit a second | Chosen |

## Results

Three machines of 8 cores ran the source, the mirror with the load generator, and the destination, which was 80 ms away. Each cluster had one
metadata node, three data nodes and a gateway, and the mirror used HTTP. The objects had 1 to 4 KiB.

| Case | Result |
|---|---|
| A first copy of 100,000 objects | 21 s. A scan has 512 workers, so the round trip limits it |
| 8,000 PUTs a second for 40 s, three runs | The highest lag in the status was 1.6, 2.1 and 2.2 s. The mirror used 4.3 cores and 470 MB |
| `kill -9` for 5 s at 4,000 PUTs and deletes a second | It was current 3 s after its start. Both listings of 520,296 keys, sizes and digests were equal |
| The destination frozen for 30 s at that rate | It had queued over 110,000 changes, and was current 16 s later. Both sites had 1,316,961 objects |

The queue stores its counters, so neither a start nor a report reads a long backlog.

## Long outages

A later series on the same kind of machines used HTTPS, and 8,000 writes a second of which a tenth were deletes. The destination was killed for 300 s, which is more than
the 256 MiB of log that the source keeps. The mirror queued 2.3 million changes in 57 MB, at a constant 526 MB of memory. Afterwards both listings of 2,570,368 keys, sizes and ETags were equal.
An outage of 24 hours runs on a simulated clock in `TestMirrorConvergesAfterALongOutage`, with few keys.

The mirror caught up only once the load had ended, because its CPU was saturated at 9,000 objects a second. It now signs its PUTs with the SDK's signer and sends them itself (58af1aa).

| Variant | CPU time for an object of a local first copy, three runs | Cores and highest lag at the peak | Backlog under the peak load |
|---|--:|--:|---|
| The SDK's client | 560 to 596 µs | 3.8 to 4.4; 1.6 s | It stayed at 2.27 million for 80 s |
| Only its signer | 262 to 291 µs | 2.9 to 3.1; 1.6 s | It shrank by 3,500 a second |
| Also a buffer instead of a pipe for small bodies (code not kept) | 260 to 272 µs | | |

MinIO (RELEASE.2025-01-20) on one disk at the same distance took a first copy of 10,000 objects in 8 s. The highest lag was 1.2 s at 500 and at 1,000 writes a second.
At 2,000 it reached 5.4 s within 15 s, while the mirror used 1.3 of its 8 cores. Both listings of 54,731 objects were equal.

## What went wrong

- The mirror takes about 550 µs of CPU for each object. A profile put a tenth of it in the SDK's endpoint rules. A resolver of our own (not kept) lost the
  setting that stops the signer from escaping a path twice, so keys with spaces got 403. A cache of the SDK's result (851400c) passed the tests, and
  crashed in its first second on real machines, because the SDK writes to that result. It was removed in 7f9aa75. The tests now stop the mirror at a data race.
- Each comparison of a held key added another held task, so the count in the status grew. A row now marks a held key.
- With `--delete-delay`, a delete was delayed before it was held. `held.jsonl` then lacked exactly the objects of which the destination had the only copy,
  and they were deleted a day after the operator had accepted that list. The hold now comes first.
- After a failed PutBucketVersioning, the retry found the bucket and left it without versioning. An empty bucket that has never had versioning now gets it (b73342c).
- A full destination answers the probe, which is a listing, and fails every write with 503. Each failure added three rechecks, which failed and added three more.
  On a simulated clock, two changes became 3,883 tasks in an hour. Rechecks now follow the attempt that succeeds, and 429, 503 and 507 count as an outage (cc14087).
- A delayed delete stored its due time, so nothing could send it earlier, and a planned failover brought a day of deleted photos back. It now stores the start of its delay.

## The resulting responses to failures

| Event | What the mirror does |
|---|---|
| The destination is down, full or overloaded | It keeps adding the changed keys to its queue, and sends their newest state afterwards |
| A proxy answers in place of the destination, even with status 200 | It treats that as an outage. A write counts only with the expected ETag or document, or if a read shows it |
| The destination refuses one object or bucket | It retries at growing intervals of up to 10 minutes, and continues with the others |
| A write gets no definite answer | It sends the key's newest state, and compares the object again after 5 s, 1 minute and 20 minutes. The status counts these as pending rechecks |
| The destination's bucket is removed or emptied | It notices that from a sample each minute, creates the bucket, and compares every object again |
| The mirror restarts | It continues from its queue. If the queue is damaged, it refuses to start until you empty `--dir` |
| The metadata nodes no longer have the log since its position. They keep 256 MiB, which is at most four minutes at 8,000 writes a second | It reads the missed changes from `--archive`. Without that, it compares every object again, beside the new changes |

A comparison downloads a copy that may have missed an overwrite, because two bodies can be crafted to have the same ETag. A first start at a
bucket that is not empty therefore downloads every copy.

During a hold, the mirror compares every object and adds the missing ones, but replaces and deletes nothing. At a restored destination it
adds only the objects that were uploaded after the hold began, since a client may have deleted the others there after a fail-over.

The copy becomes private at once, because the object may have become private just before its delete. If you copy it back, set its ACL again.

The delay runs on the monotonic clock of the mirror's host, so no step of a clock shortens it. The time in which the mirror is stopped
counts, unless the host reboots. A new value also applies to the deletes that are waiting.

## The speed of release 0.3.0

Release 0.3.0 mirrored `photostore bench --mix put:9,delete:1 --sizes 1KiB-4KiB --rate 8000` to a photostore 80 ms away, over HTTPS. The source, the destination and the mirror
each had a virtual machine of 8 cores. The lag is from three runs of 15 s, and the other figures from one run each.

| Quantity | Figure |
|---|---|
| Highest lag | 1.6 s. The status now adds up to 1 s to that |
| Cost of the mirror | 3 cores and 340 MB of memory |
| First copy | 4,200 objects a second |
| Queue during an outage | 25 bytes of disk for each change |
| Catching up, with objects of 1 KiB | 11,000 changes a second. The p99 of the source's PUTs rose from about 50 to 220 ms |

## Further cases and limits

- At a full destination, deletes overtake the uploads that wait for space, so a renamed object can lack both names there.
- `--storage-classes` sends an object's class with its upload, but no later transition, so give the destination its own lifecycle rule.
