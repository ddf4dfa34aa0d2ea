# The low-water mark pays after all

This supersedes its verdict in [transport-mechanisms.md](transport-mechanisms.md).

## Problem

When a cluster of main and one of 17cd21c served GETs of 2 MiB at the same time, main's data nodes took 9 to 16% more CPU time for each, in three runs of three.
A profile put the whole difference into the kernel's TCP output under `sendfile`, whose code had not changed. Without `SO_RCVLOWAT` on the gateway's socket, each packet
wakes the reader, and on loopback the sender presumably pays for that.

## Options

The three binaries ran in turn on an otherwise idle AMD EPYC guest with 32 cores, with the command in [the summary of the runs](performance-tables.md#photos).

| Binary | GETs of 2 MiB, requests/s | Reads of originals, MB/s | The same with PUTs, MB/s | Renditions, requests/s |
|---|---|---|---|---|
| 17cd21c | 3,196; 3,769; 3,322 | 6,920; 6,985; 6,878 | 4,346; 4,411; 4,016 | 7,956; 8,723; 7,734 |
| Without the mark | 3,309; 3,590; 3,843 | 7,372; 8,112; 8,006 | 4,894; 5,012; 5,159 | 6,943; 7,304; 7,342 |
| **With the mark (chosen, 13328ee)** | 3,917; 3,941; 4,068 | 7,914; 8,228; 8,222 | 4,286; 5,006; 4,138 | 7,796; 8,097; 7,256 |

By itself, the mark gains 10% on GETs of 2 MiB and 7% on renditions, in the medians. Originals with PUTs were 14% slower with it in the median, although the ranges
overlap, and level with 17cd21c. The host took CPU time from the first run of the first two rows. The wrong guess had been that overlapping rates in one
comparison meant no gain.
