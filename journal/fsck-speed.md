# Where the time of fsck goes

## Problem

An audit of 40 billion objects within a day needs 463,000 objects a second. With [eight workers](long-operations.md) it took 18 µs of CPU time for each object, and extrapolated to three days on four shared cores.

## Measurement before the changes

One member, three data nodes and the command shared three cores with a test suite. The cluster had 600,000 objects of 16 bytes with three replicas, in memory. The audit took 5.2 s, and `perf` gave the shares.

| Process | µs an object | Encoding and decoding CBOR | The largest other parts |
|---|--:|--:|---|
| The command | 7.8 | 50% | Checking a batch 19%, of which most is allocation. Garbage collection 10% |
| The member | 3.6 | 31% of both rows | Reading rows: 15% of both rows |
| Three data nodes | 6.4 | | The binary search of the catalog: 26% of both rows |

The processes computed and neither waited nor read a disk. The least work is two rows of the index and three searches that miss the CPU's cache, which is about 4 µs in these profiles.

## Options

| Change | The command, µs | Member | Data nodes | Runs |
|---|--:|--:|--:|--:|
| Hand-written CBOR for the lists of blobs and manifests | 7.8 to 5.0 | 3.6 to 2.0 | 6.4 to 4.1 | 1 |
| One array for each batch in place of six allocations for each blob, on top of that | 5.0 to 3.5 | | | 1 |

The hand-written lists were dropped. The codec's recorded layouts, which serve every message, encode and decode 10,000 blobs in 1.0 ms against their 2.4, and manifests in 8.3 ms against 7.2.
The library validates the bytes of a custom marshaler again on each side.

Sorting a request by partition would speed up the catalog's search in this benchmark. It was left out, because a node of a large cluster gets a few dozen blobs from each batch.

## Result

The same three cores held every process, without the test suite. The builds alternated at the largest size, 4 s after each start, when the data nodes still read the index. `scripts/bench-fsck.sh` repeats this on any machine.

| Build | Objects | Seconds | The command, µs | Member | Data nodes |
|---|--:|--:|--:|--:|--:|
| Before | 700,000 | 2.86; 2.93; 3.00 | 5.4 to 5.7 | 1.8 to 1.9 | 4.3 to 4.7 |
| After | 700,000 | 1.97; 1.79; 1.87 | 2.5 to 2.7 | 1.7 to 1.9 | 2.9 to 3.0 |
| After, later than that | 700,000 | 1.69; 1.63; 1.62 | 2.5 to 2.6 | 1.2 to 1.3 | 2.8 to 2.9 |
| After | 70,000 | 0.42; 0.39; 0.42 | 5.4 to 6.0 | 2.6 to 3.1 | 2.9 to 3.4 |
| After | 7,000 | 0.15; 0.14; 0.14 | 28 | 7 to 9 | 3 to 7 |

That is 356,000 to 432,000 objects a second, with all three cores busy. **The goal is 3.4 cores by extrapolation, and was not reached on these three**: 1.2 for the command, 0.8 for one member, and 1.4 over all data nodes.
No cost of an object grows over these sizes. An attempt on 32 cores ended at its timeout while it uploaded 2 million objects, so no audit was measured beside the main job at a high rate.

## What stands in the way: coded blobs

Manifests are in the order of keys, and stripes in that of random IDs. Each coded blob therefore takes two random reads of the index, for its location and its stripe.
It took up to four, or more after deletes, because the audit looked up a stripe's earlier members to count the parity once. The index now returns the first live member with the stripe.

This was counted and not timed. With 10 billion coded blobs, an audit makes 20 billion random reads. Within a day that is 230,000 a second, or 10 cores at the 45 µs of a disk read,
and each worker has one read in flight. The default eight workers would need about three days at 100 µs a read. More `--workers` shorten that at the cost of the lookups of one member.
A sequential join needs two external sorts of 240 GB on the command's host, and was not built.
