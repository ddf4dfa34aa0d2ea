# The inputs and calculations of the fleet's size

These are the measurements and side calculations behind [Size a fleet](../docs/sizing.md).

## Measured inputs

Each row names the release with which its figure was published. Since 0.4.0, every commit also waits for the recovery log, which these figures do not include.

| Input | Figure | Conditions | Release |
|---|--:|---|---|
| Requests through one Raft group | 136,000 a second | [5 members, 48 gateways, 300 data nodes](../docs/performance.md), objects of 1 to 4 KiB | 0.2.0 |
| Commits, lookups | 40,000 and 300,000 a second together, [not within the latency limits](../docs/performance.md) at the largest size, and 60,000 to 83,000 commits alone | [3 members with about 7 cores each](../docs/performance.md), up to 200 million objects | 0.5.0 |
| Index | 190 bytes for each object, and 1.9 bytes of memory for its tables' metadata | The same benchmark: sealed objects with keys of 119 bytes and nine headers | 0.5.0 |
| Data nodes | 1,000 | Under load, with a join and a failure | 0.1.0 |
| Gateway CPU for a photo | 2.6 ms to read, 10 ms to write | 32 clients on one virtual machine with 8 cores, over loopback, without a cache or HTTPS. All roles together take 4 and 19 ms | 0.3.0 |
| Restart of a data node with 20 million blobs | 1.5 s, 682 MiB | Index files in the page cache | 0.1.0 |
| Backfill of one node | 411 MB/s | Blobs of 2 MiB, one machine, no client load | 0.1.0 |
| `fsck` | 104,000 objects a second | 13.8 million objects, without `--deep` | 0.1.0 |

## If every request is an original

If every GET and PUT were a photo of 2 MB, the 750 disks that hold those bytes would each get 91 requests a second, and write 64 MB/s. No measured amount of flash
served that within the PUT limit. These combinations would serve that peak without headroom. Only the last was within the limits in every run;
the others had a PUT p99 of up to 350 ms.

| Flash, as a share of the 12 PB | Requests a second for each disk | Disks |
|--:|--:|--:|
| 1.6%, or 0.2 PB | 33 | 2,040 |
| 7.6%, or 0.9 PB | 42 | 1,630 |
| 14%, or 1.7 PB | 50 | 1,360 |
| 27%, or 3.2 PB | 62 | 1,100 |

## Concurrent transfers

A [slow transfer](../docs/gateways.md) costs about 48 KiB of memory, or 88 KiB for an HTTPS upload, and on average half of its photo in the spool.
`scripts/bench-capacity.sh phones phones_https` repeats the measurement, which dates from before release 0.4.0.

| Quantity, for each gateway | Calculation | Result |
|---|---|--:|
| Transfers with the default `--memory` of 2 GiB | 90% of 16,384 connections | 14,700 |
| The same, if all are HTTPS uploads | 90% of 768 MiB ÷ 88 KiB | 8,000 |
| Measured: 5,000 uploads and 5,000 downloads at 8 to 200 KB/s, over HTTP | Spool on a disk, with room in the page cache | None refused or reset. 1.7 GiB, 5 cores, 8 GB of spool. A fast client's GET p99 is 9 ms, and 10 ms at rest |
| The same over HTTPS | Spool on a `tmpfs`, which only release 0.3.0 and older accept | None refused or reset. 1.9 GiB, 6 cores. That p99 is 13 to 49 ms, depending on the garbage collections in a run, and 8 to 10 ms at rest |
| Spool disk for those | Every slow byte is written once, and read once | 1 GB/s |
| Transfers if all of this fleet's uploads come straight from phones | 8,000 × 20 s ÷ 27 | 5,900 |

Give the spool an SSD of its own: a gateway whose spool cannot keep up refuses requests.

## Even bytes, and the chance of losing a photo

In [five simulated years](even-bytes.md#five-simulated-years) of this fleet on release 0.3.0, with monthly joins and retirements, every disk was within 1.8% of its share
whenever the status was `settled`. The fullest disk was 8.4% above its share during a join. The fleet copied 3.5% more than the minimum, and no partition ever had only one copy.
[Real processes](even-bytes.md#the-spread-on-real-processes) settled within 1.4%. Slow disks must store their share too, so they limit the upload rate that a fleet can sustain.

The estimate is about **1 in 100,000 a year** that this fleet loses any photo. It uses P = 65,536 partitions, a yearly disk failure rate of λ = 1.5%,
and T = 87 minutes without the third copy. That is the [simulation's](even-bytes.md#five-simulated-years) mean with `-copy-rate 17e6 -years 1`, for a repair at 17 MB/s beside clients.
The estimate grows in proportion to T, so it is about three times as high if clients keep the repair at its floor of 5 MB/s.

| Cause | Calculation | A year |
|---|---|--:|
| All three disks of a partition fail within T | 3 P λ³ T² | 2 × 10⁻⁸ |
| Two fail within T, and the third has an unreadable sector in that vnode | 6 P λ² T × 76 GB × 8 × 10⁻¹⁵ errors for each bit | 9 × 10⁻⁶ |

The failure and error rates are assumptions, and the calculation takes failures to be independent. A bad batch of disks, a fire or an operator's mistake is far more likely.

## Gateways and network

Every byte passes through a gateway, and a written byte leaves it three times. This table takes the worst case, in which every request is a photo of 2 MB.
With renditions, the gateways send 25 GB/s instead of 168.

| Quantity | Calculation | Result |
|---|---|--:|
| Into the gateways | 120 GB/s read and 16 GB/s uploaded | 136 GB/s |
| Out of the gateways | 120 GB/s served and 48 GB/s of replicas | 168 GB/s, or 1.3 Tbit/s |
| Gateways with 100 Gbit/s, half used | 168 ÷ 6.25 | 27 |
| Gateway CPU | 60,000 × 2.6 ms and 8,000 × 10 ms, doubled as an allowance for a real network | 470 cores, or 18 for each of 27, before HTTPS and headroom |
| Between racks | Nearly all traffic between gateways and data nodes | 168 GB/s, or 135 Gbit/s for each of 10 racks |

The network decides the number of gateways. Prefer few large ones: each gateway batches its own metadata requests, so the load on the metadata
nodes grows with the number of gateways.

## Jobs that grow with the index

- A member that starts waits at most 3 s for the tables' metadata, and serves while it loads the rest. Lookups are slower until then, which takes about a minute at 40 billion objects.
- The [recovery log](../docs/metadata-group.md#the-recovery-log) stores a checkpoint of the whole index on the data nodes every day, and after 48 GiB of log. At a sustained 40,000 writes a second, one follower is therefore uploading half of the time.
- A pass of [erasure](../docs/deletes.md#when-deleted-data-leaves) rewrites the index with a fifth of one core. That is about a day for 8 billion objects. At 40 billion it is about five days, which exceeds the two that the deadline allows for it.

## Repair and rebalancing

This section assumes hard disks: 310 hosts in 10 racks, each with three disks of 20 TB that are 80% full. Those 15 PB hold the photos and their smaller renditions.
A vnode then has 76 GB. In a [repair on emulated hard disks](repair-speed.md#summary-of-the-runs-on-hard-disks), each node received 31 MB/s without clients, and about 11 MB/s
at this fleet's peak load with its flash. A disk that joins received about 60 and 30 MB/s under a light and a heavy load.

| Event | Bytes copied | Limited by | Time at those two speeds |
|---|--:|---|--:|
| One disk is lost | 16 TB | 211 receivers of one vnode each | 41 to 115 minutes, after the repair delay |
| A rack is lost | 1.5 PB | 837 receivers of 1.8 TB each | 16 to 45 hours |
| 30 hosts join | 1.3 PB | 90 receivers of 14.6 TB each | 3 to 6 days |
| 30 of 340 hosts retire | 1.3 PB | 930 receivers of 1.4 TB each | 13 to 35 hours |

With 30 joins or retirements a month, data is moving most of the time.

With independent failures of 1.5% of the disks a year, [the chance](fleet-sizing.md#even-bytes-and-the-chance-of-losing-a-photo) that this fleet loses any photo is about 1 in 100,000 a year.
A bad batch of disks, a fire or an operator's mistake is far more likely.

## Further cases and limits

- The measured library had about 2,500 photos. In a larger one, the newest photos get a different share of the reads, so check the hit rate on your own traffic.
- Measure your own objects: `photostore_index_disk_bytes` and `photostore_index_table_metadata_bytes` show the two sizes. An object with a key of 55 bytes and two constant headers takes about 140 bytes.
  UUIDs, hexadecimal digests and timestamps take half their length, but other random text, such as Base64, takes all of it. Manifests from before format 5 stay about a sixth larger until they are written again.
- The tables' Bloom filters and block positions take 1.9 bytes for each object, and may take a third of `--memory`. While they fit, a lookup takes one disk read and a new key almost never takes one.
  A member uses about 90% of `--memory` under load.
