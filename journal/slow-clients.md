# Carrying slow clients

## Problem

A transfer held one whole blob for as long as its client needed, and 8 MiB if its length was unknown. A default gateway therefore carried about 480 phones, and
evicted the rest. With 1,000 clients that sent 2 MB at 30 to 200 KB/s, 471 uploads succeeded, 6,597 got 503 and 1,076 were reset, and every request of a fast client was refused.

## Options

The rejected ones were compared on paper.

| Option | Outcome |
|---|---|
| Smaller blobs for slow uploads | The manifest and every later read would pay for one slow link |
| Read a slow download from the data nodes in small ranges | Needs no disk, but a photo of one blob could then fail after its status line, and uploads need something else |
| Spool every transfer | Fast clients would pay for the disk |
| A file for each transfer | 10,000 transfers need 20,000 descriptors |
| Shared unlinked files, only for slow clients, and only above a quarter of the memory (chosen) | Below |

A download is spooled in the socket, below TLS. A scan interrupts the blocked write through its deadline, so a fast response sets no timer, and listings are covered too.
An upload cannot be interrupted like that, because the blocked read points into the blob's buffer. Under pressure it is therefore received in chunks, which a timer can move to the spool.

Blocks are sealed with AES-GCM and not a stream cipher, since bytes that return from a disk must be verified again (P3).

## Measurements

32 cores shared with other work, one replica, one run each. `BenchmarkConcurrentDownloads` writes and reads 500 photos at once:

| Layout | MB/s | Under 10,000 transfers |
|---|--:|---|
| One file | 228 | 1,510 threads waited for it, and 95% of the requests were refused |
| Blocks striped over 16 files | 826 | Every transfer passes every file, so about 600 waited for a few mutexes. Refusals began near 9,000 transfers |
| Each transfer in one of 64 files (chosen) | 967 | Next table |

5,000 uploads, half of them chunked, and 5,000 downloads of 2 MB at 8 to 200 KB/s started over 25 s, and restarted for another 15 to 25 s. That is about 1 GB/s. The gateway had default flags and a full cache,
and the data nodes were on a `tmpfs`.

| Spool | Load average | Result | Peak resident |
|---|--:|---|--:|
| Shared virtual disk | 60 to 95 | No reset. 16,287 succeeded and 3,754 got 503, all after the 10,000 had been reached. Fast GET p99 3.2 s | 1,788 MiB |
| `tmpfs` | 46 to 56, and unknown at the end | No reset. 19,008 succeeded and 666 got 503, in the last seconds. Fast GET p50 15 ms and p99 2.1 s, against 5 and 13 ms at rest | 1,775 MiB |
| `tmpfs` | 33 to 35 | 10,000 connections for 20 s with no refusal, on 6 to 7 cores. Stopped early, so there are only the gateway's metrics | 1,543 MiB |

The goal that a fast client's p99 stays within 1.5 times its value at rest was not shown. The runs that failed had too little CPU, but no run had a machine or a disk to itself.
A guess that the Go memory limit caused the failures was not confirmed: the third run passed through a collection without harm.

With 1,000 chunked uploads, or 1,000 downloads, and the spool on the disk, every transfer and every fast request succeeded, in 297 and 162 MiB. After a burst to 1,800 uploads no fast GET failed,
where 96 to 100% had failed during the burst before. In that run 8 of 1,024 PUTs got 503. They shared their keys with other clients, and took up to 1.9 s beside the spool's writes on the same disk.

## HTTPS

`scripts/bench-capacity.sh phones_https` has the same 10,000 transfers, and a fast client with 100 requests of 2 MB a second. One run each, with the spool on a `tmpfs`:

| Variant | Load average | Refused or reset | Fast GET p50 and p99, against those at rest | Peak resident |
|---|--:|--:|---|--:|
| Read buffers of 16 KiB | 34 to 49 | 0 | 11 and 69 ms, against 7 and 20 | 1,885 MiB |
| Read buffers of 4 KiB above TLS | 50 to 74 | 0 | 26 and 158 ms, against 8 and 23 | 1,825 MiB |

The peak follows the Go memory limit. The heap profile showed what the budget had missed: `crypto/tls` grows the input buffer of an upload to about 46 KiB, and never shrinks it. With every connection
uploading, 16,384 of them would have needed 1.5 GiB where the budget has 768 MiB. Such a connection is now charged 40 KiB more. The smaller read buffer saves 120 MB of the live heap.

## On a quiet machine

32 cores with nothing else, one run each. The 10,000 transfers ran together for 14 s after a ramp of 20 s, so the slowest did not finish. The spool fitted into the page cache.

| Protocol | Spool | Refused or reset | Fast GET p99, and at rest | Fast PUT p99, and at rest | Peak resident |
|---|---|--:|---|---|--:|
| HTTP | Disk | 0 | 9 and 10 ms | 16 and 15 ms | 1,733 MiB |
| HTTPS | `tmpfs` | 0 | 13 and 8 ms | 21 and 15 ms | 1,904 MiB |

Nothing had to change for this, which suggests that the earlier refusals came from the other work on the machine. GETs over HTTPS are at 1.6 times, just over the goal.

## The fast client's p99 over HTTPS

A second gateway on the same cores, with a fast client and no phones, shows what the machine adds. The slowest GETs of the loaded gateway follow its collections: with 10,000 stacks, marking takes 45 to 83 ms, every 3 to 10 s.
On a busy machine, 405 of its 658 ms of CPU were assists by allocating goroutines, and the most frequent allocations were the spool's nonce, a record reader in `crypto/tls`, and the list of an upload's chunks. The first and the last are gone.

One run each on 32 idle cores, with the data nodes on the disk and the spool on a `tmpfs`. GET p99 in ms:

| Variant | At rest | Beside the phones | Second gateway |
|---|--:|--:|--:|
| Before | 9.8 | 30.5 | 12.4 |
| Without those allocations | 9.9 | 48.6 | 25.2 |
| The same, with `GODEBUG=gcshrinkstackoff=1` | 10.4 | 14.1 | 13.0 |

In the second run PUTs stalled for up to 1.3 s on both gateways, so it shows no effect of the change. The third is within the goal for GET but not for PUT, at 2.4 times against 1.6 on the second gateway. Its window held only one collection, so the setting
is not proven and is not a default. The goal is not reached.

## Steady readers

A reader of 16 KB/s was reset after 60 s, because a write to a large socket buffer stays blocked until a third of it has drained. The gateway now asks the kernel when it last sent
data, and the same reader was still connected after 100 s.

## Small uploads outside the budget

A PUT of up to 256 KiB keeps a copy of its body while its lookup runs, and kept it until its end, outside every budget. The tests of slow
clients missed it, because they used large photos and presigned URLs. 1,600 stalled uploads of 256 KiB took a gateway with `--memory=512MiB`
to 593 MiB. The copies now share 32 MiB, and a request that finds no room waits for its lookup first: 255 MiB. Releasing a copy when its
lookup ends would need a second goroutine, because the handler's is blocked on the client.

The eviction of slow clients at a limit was later [replaced](finishing-slow-transfers.md) by the refusal of new transfers.

## Dirty pages under a memory limit

In a version 1 cgroup of 512 MiB, the spool's dirty pages reached 293 to 299 MiB in three runs. In two, samples of the kernel stacks showed page faults of the gateway
waiting in reclaim, for up to about 1% of the time. That cgroup version does not throttle a writer. Forcing the spool's writeback was rejected on paper, because every
slow byte would then go to the disk. Such a stall now delays uploads and [no longer refuses them](pause-detection.md).

## Thresholds and timeouts

A client is slow if 256 KiB take it more than 0.1 s. Once a quarter of the transfer memory is in use, the bytes of slow clients wait in
unlinked files in `--spool-dir`, which is `$TMPDIR` or `/var/tmp` by default. They are encrypted under keys that exist only in memory.
The directory must be on a disk: a gateway refuses a `--spool-dir` on a `tmpfs`, and has no spool if the default directory is on one.
If the spool fills or fails, its transfers continue in memory. [Sizing](../docs/sizing.md) has the number of concurrent transfers.

| A client that | Is disconnected after |
|---|---|
| Sends an incomplete header | 10 s. A header has at most 32 KiB |
| Is idle between requests | 2 min, or 1 s while the connections are 90% used |
| Sends nothing of a body, or receives nothing of a response | 60 s |
| Transfers less than 1 KiB a second, while the connections or the memory are 90% used | 6 s |

A transfer that makes progress is never closed to admit another. Once slow transfers occupy 95% of the connections, or all of the transfer
memory and the spool, new transfers above 32 KiB get `503 SlowDown`. If that happens under ordinary traffic, compare
`photostore_gateway_connections` and `photostore_gateway_spool_bytes` with their limits, and raise those or add gateways.
