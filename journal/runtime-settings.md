# Settings that act on every small request

## Problem

The goal is 136,000 small requests a second on 16 cores, which allows about 105 µs of CPU for each. A closed loop of 512 clients gave 85,000, at 157 to 186 µs.
No Go function has more than 4% of the profile, so I tried what acts on all of them: the compiler, the collector, address translation, the scheduler and the sizes of batches.

## Method

An Intel Xeon guest with Linux 7.3, on 8 cores that other work shared, at a load average of 100 to 200. Rates mean little there, so most figures are ratios of CPU time.

- A *pair* runs two variants in one cluster on tmpfs: on the two gateways, the two followers, and three data nodes each. A window lasts 3 s, in a closed loop of 768 clients.
  Equal variants gave 0.94 to 1.03 in single windows. Unless noted, the sides were then swapped, and the figure is the mean of 10 to 16 windows.
- Batching changes the peers' costs. So two clusters ran at once on the disk, with 512 clients each, and took turns with the variant in four windows.

## Options within a process

| Option | Gateway | Follower | Data node | Verdict |
|---|--:|--:|--:|---|
| **`MADV_COLLAPSE` on the executable's code** | 0.98 | 0.97 | 0.98 | Kept |
| A private copy of the code in huge pages, moved over the original with `mremap` (one side) | 0.98 | 0.97 | 0.99 | Rejected: 20 MB for each process |
| The same with the read-only data | 0.97 | 0.97 | 0.97 | Rejected: 38 MB for each process |
| Huge pages for a member's heap (one side) | | 0.90 | | Rejected: [they exceed `--memory`](bugs/huge-pages-exceed-memory.md) |
| Profile-guided optimization, with a profile of all roles under this load | 1.00 | 1.03 | 1.01 | Rejected for the third time. A build took 226 s of CPU |
| `GOGC=400` in data nodes (one side) | | | 0.97 | Rejected: 0.6% of the total, for a heap that reaches its limit far more often |
| `TCP_INFO` by a raw system call, and a wait for bytes without allocations | 1.01 | | | Rejected again, although the profile gives these calls 4.8% of a gateway |

I expected most from profile-guided optimization. It removes instructions, and so does the change to `TCP_INFO`, and neither gained anything. The options that gained most all remove address translation.
That suggests that the processes wait for memory. The guest has no hardware counters to confirm it.

The collapse shares the pages among all processes of one executable. It added about 3 ms to a start, and 30 ms on saturated cores. A data node's peak resident size under `--memory 256MiB` was 227 to 244 MiB,
against 225 to 243, in 20 runs each. The gain depends on how the file was written: on this kernel's ext4, a copy made with `cp` already had most of its code in huge pages, and the linker's output had none.
A kernel without huge pages for files refuses the call.

## Options for batches

The figures are the variant's CPU time for each request in all servers, relative to the default's.

| Option | Four windows | Verdict |
|---|---|---|
| Paced commits 8 intervals apart, instead of 4 | 1.00; 1.00; 1.00; 0.99 | No gain |
| A batch interval of up to 6 ms, instead of 3 | 1.02; 1.01; 1.02; 1.01 | No gain |
| 5 ms between a data node's fsyncs from 1,000 writes/s, instead of 5,000 | 1.03; 0.97; 0.95; 0.94 | Rejected: it adds latency with idle cores, and the goal's rate is above both thresholds |
| `GOMAXPROCS=1` for data nodes | 0.92; 0.95; 0.97; 0.97 | Rejected again: large objects need the cores |

## The limit on 16 cores

An otherwise idle AMD EPYC guest with 32 cores, servers on 16, 20,000 objects, and the code collapsed. Three new clusters on the disk alternated with three on tmpfs.
Each ran the variants in random order, in closed loops of 2 s. The host withheld the least CPU time from the third runs.

| Storage | Variant | 512 clients, 1,000 requests/s | 2,048 clients, 1,000 requests/s | Servers' µs with 2,048 |
|---|---|---|---|---|
| Disk | **Defaults** | 61; 70; 78 | 83; 91; 110 | 177; 164; 137 |
| Disk | 10 ms between fsyncs from 2,000 writes/s | 63; 72; 79 | 92; 102; 108 | 156; 144; 138 |
| Disk | `GOMAXPROCS=1` for data nodes | 61; 72; 70 | 80; 98; 112 | 179; 146; 135 |
| tmpfs | Defaults | 75; 67; 84 | 110; 104; 116 | 135; 143; 133 |

The goal is missed: the best run on the disk reached 110,000, with a GET p99 of 82 ms. The highest rate within the latency limits was not searched for.

- **The servers' CPU is the limit.** With 2,048 clients they used about 15 of their 16 cores.
- **The generator is not.** It used at most 6.3 of its 16 cores.
- **The fsync is a small part on a quiet host.** tmpfs gained 5% in the third pair of runs, and 14 and 33% in the disturbed ones.
- **512 clients understate the capacity.** Batches stay small, so a request costs 179 µs instead of 137.

The longer fsync interval gained 11% in the two disturbed runs and nothing in the quiet one, so it was not adopted. It deserves longer runs.

## Where the time goes

`perf` over all eleven processes at about 45,000 requests/s, on tmpfs. The rows overlap.

| Work | Share of all servers' CPU time |
|---|--:|
| The kernel | 25% |
| `sendto`, which on loopback includes the receiver's TCP path | 9.7% |
| CBOR: decoding 4.5%, encoding 3.0% | 7.5% |
| The Go scheduler, and the runtime's monitor | 7.1% and 2.1% |
| Applying commands on three members, of which the memtable's skip list has 4.1% | 7.5% |
| Allocation | 5.3% |
| Writing batches of blobs | 4.9% |
| Appending frames of the recovery log | 2.9% |
| Verifying signatures | 2.6% |

Of the features since 0.4.0, only the recovery log is visible, and it replaced the witnesses. The function that records usage, ends a request's share and checks for slowness has 0.6% of a gateway.
A data node encodes its tail's state twice for each frame, which is 6% of that node at a low rate. Frames do not become more frequent with the load, so that share falls.

## What to try next

- Huge pages for only the parts of a member that it never releases, the row cache and the memtables. The bound is 10% of a member, or 2% of the total.
- A data node that uses one processor while all its requests are small: 3 to 8% of the total on shared cores, and no clear gain on idle ones. Changing `GOMAXPROCS` stops the world.
- Fewer cache lines for each request in a gateway. Each of hundreds of connections has its own stack and buffers, which are cold at its next request. That cost was not measured.
