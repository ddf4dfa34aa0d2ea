# Writing a part while its MD5 is computed

## Problem

One connection uploaded parts of 8 MiB at about 200 MB/s, and the goal is 500. MD5 is serial and runs at 600 to 650 MB/s, so the limit for a part is
13 ms of hashing and about 2 ms for its commit, which holds the MD5: 15 ms, or 550 MB/s. [An earlier entry](md5-lanes.md#what-remains) found that the replica writes begin only after the MD5.

## Where the time went

The gateway printed the end of each phase for 3 s of `go run ./test/flood part 1`. The cluster and the client shared three Xeon cores of a busy machine. The times are in ms.

| Phase | `tmpfs`: median | 90% | Slowest of 70 | Virtual disk: median | 90% | Slowest of 62 | Limit |
|---|--:|--:|--:|--:|--:|--:|---|
| Receiving the body | 4.0 | 7.1 | 72.9 | 4.0 | 6.3 | 9.2 | Beside the MD5 |
| The rest of the MD5, with sealing behind it | 13.9 | 16.4 | 18.8 | 14.6 | 16.2 | 17.2 | 13 |
| Tagging, sending, writing and syncing three replicas | 18.2 | 22.1 | 31.1 | 23.7 | 26.8 | 30.0 | Beside the MD5 |
| The commit | 2.1 | 2.5 | 3.0 | 2.8 | 3.4 | 5.0 | 2 |
| The whole part | 38.5 | 47.1 | 109.8 | 45.4 | 49.0 | 53.5 | 15 |

On the disk, the gateway used 33 ms of CPU time for a part, the data nodes 24 ms together, and the metadata nodes 9 ms. So half of the three cores were idle: the phases waited
for each other, and not for the hardware. The slowest parts were slow in the replica writes, except one that waited for its body.

## Options

The request to a data node carries the blob's descriptor before its payload, and the descriptor of a last blob held the MD5.

| Option | Outcome |
|---|---|
| Store a part as several smaller blobs | [Rejected earlier](md5-lanes.md#what-remains): hard disks would seek more often |
| Send the payload first, and the descriptor when the MD5 ends | Not built. It changes the protocol, and the disk's write would still follow the MD5 |
| Omit the MD5 from the descriptor of a part (chosen) | The protocol and the data nodes stay as they are |

Only salvage reads that MD5, to find the versions of the parts that give a completion its entity tag. It now computes the MD5 from the content, which costs it a second read of lost multipart objects.
A part that the gateway refuses for its digest may therefore reach the disks, as an orphan. It cannot enter a salvaged object, because it does not match the entity tag. An ordinary PUT has no such later proof, and still waits.

The MD5 reads the plaintext, so the blob is sealed into a second buffer, by one goroutine for each MiB. That buffer is reserved like any further blob of a transfer. Under memory pressure, below 1 MiB
and before format 5, a part is sealed in place as before.

## Results

`DURATION=2 scripts/bench-workloads.sh uploads` on an idle virtual machine with 32 AMD EPYC cores, 16 of them for the servers, in three alternating runs. All nodes shared one virtual disk or one `tmpfs`.
MinIO had six nodes and 4+2, so it wrote half as many bytes. The first run on a `tmpfs` was the machine's first use of that memory.

| | Storage | Before | After | MinIO |
|---|---|---|---|---|
| Parts on one connection, MB/s | Disk | 201; 206; 206 | 256; 260; 256 | 256; 231; 231 |
| | `tmpfs` | 92; 239; 256 | 331; 315; 298 | |
| Parts on ten connections, MB/s | Disk | 805; 638; 625 | 650; 638; 591 | 1,049; 784; 797 |
| | `tmpfs` | 390; 1,145; 1,225 | 1,258; 1,351; 1,283 | |
| PUTs of 2 MiB a second, which the change does not affect | Disk | 393; 408; 377 | 465; 394; 318 | 351; 329; 320 |
| | `tmpfs` | 187; 830; 860 | 796; 789; 826 | |
| CPU time of such a PUT, ms | Disk | 17.3; 16.2; 15.6 | 15.2; 15.8; 16.2 | 28.8; 30.0; 30.2 |

## What stands in the way

**Neither 500 MB/s nor twice MinIO's rate for 2 MiB is reached.** A part went from 41 to 33 ms on the disk, and from 34 to 27 ms on a `tmpfs`. The MD5 is now hidden, and the rest is one chain:
the body, sealing, the GMAC, the transfer, the GMAC's check, the write with its sync, and the commit. Each step takes the whole blob.

Ten connections show that this disk takes about 1.9 GB/s of such blobs. The three replicas of one part therefore need 13 ms on it, so 500 MB/s would need writes that begin while the body still arrives.
That means a record whose size and CRC follow its bytes, a tag for each piece of a payload, and disk space that a slow client can hold. It was not built.

PUTs of 2 MiB write 2.0 to 2.9 GB/s to the same disk, and twice MinIO's rate would be 4.2 GB/s. They take about half of MinIO's CPU time.
