# The recovery log beside release 0.4.0

The recovery log had to be no slower than the witnesses that it replaces. [The manual](../docs/performance.md#this-release-beside-040) has the runs.
They come from four commits of one day: 5a13249d for the closed loops, 86b07e9f for flash with a log directory, 9568571e for hard disks alone, and c11892eb for the faults and the highest rate.

With small objects the two are level. With a log directory on an SSD, the median PUT on hard disks takes half as long.

On hard disks without an SSD the goal is missed. The first version was clearly slower: at 300 requests/s with `--variation 0.1`, its PUT p99 was 283, 264 and 257 ms
against 224, 242 and 231, so it was over the limit in all three runs. [Fewer frames and hedges](recovery-log.md) followed. The later runs had no variation, so the two series are not directly comparable.
They leave 3% at the median, and traces of the disks show where it goes:

| For each disk, a second | 0.4.0 | 0.5.0 |
|---|--:|--:|
| Writes below 64 KiB | 18.8 to 19.2 | 20.1 to 21.0 |
| Flushes | 32.2 to 33.1 | 33.3 to 33.7 |
| Writes of the file system's journal | 8.3 to 8.7 | 8.4 to 8.5 |
| Idle time | 23.5 to 25.1% | 22.3 to 24.2% |

About one of the extra writes is probably the data node's own witness, which used to share its write with a round. It cannot simply go, because a restore
[relies on it](bugs/restore-trusted-only-the-tail-files.md) to notice rolled-back log directories. Writing it only on nodes whose tail is on another device was not tried.
Each frame also goes to one spare node, as each witness did. Dropping it relieved the disks and [made the slowest PUTs slower](recovery-log.md).

## Hard disks before the upload log and the write slots

Three alternating runs on the same machine, with only the recovery log in the log directory.

| Photos (`scripts/bench-hard-disks.sh`) | Measure, ms | 0.4.0 | 0.5.0 |
|---|---|---|---|
| No SSD, `--rate 300 --duration 30s` | GET p99 | 38; 37; 37 | 39; 38; 38 |
| | PUT p50 | 157; 159; 161 | 164; 165; 163 |
| | PUT p99 | 230; 223; 225 | 237; 225; 237 |
| `FLASH_PERCENT=15 LOG_SIZE_MIB=256`, `--rate 900 --variation 0.1` | GET p99 | 35; 34; 34 | 31; 33; 30 |
| | PUT p50 | 154; 150; 153 | 75; 75; 72 |
| | PUT p99 | 233; 223; 227 | 131; 140; 126 |

Release 0.4.0 has no log directory. Without one, a PUT of this release is about 3% slower, and each disk makes about 1.5 more small writes a second.

## Small objects after the upload log

A search for the highest rate on 526383dc gave 93,629 and 86,274 requests/s, and one on 0.4.0 gave 79,395. A time limit of 55 s ended the three other searches, so no difference is established.
