# What the fixes of release 0.6.0 cost the main job

Several fixes touch the request path: the confirmation of a quorum read, the clocks' checks, the reserve and the download's reader. They were timed together with the release's features against 0.5.0 (commit 940b3608), not one by one.
Each release ran three times in turn on 32 cores of an otherwise idle virtual machine. No request failed.

| Run | Small objects, 0.5.0 | Small objects, 0.6.0 | Hard disks, 0.5.0 | Hard disks, 0.6.0 |
|---|--:|--:|--:|--:|
| 1 | 55,861/s | 70,435/s | 50 / 98 ms | 40 / 40 ms |
| 2 | 80,576/s | 98,821/s | 42 / 43 ms | 38 / 40 ms |
| 3 | 95,795/s | 99,762/s | 41 / 42 ms | 38 / 42 ms |

The small objects are `scripts/bench-main-job.sh --photos 20000 --concurrency 512 --duration 8s --seed 7301`, a closed loop.
The hard disks are `SCENARIO=ssd-cold DURATION_SECONDS=25 scripts/bench-hard-disks.sh` at 1,200 requests/s, with the p99 of GET and PUT.

The host withheld CPU time in the first run of each release, and in the second run of 0.5.0 with small objects. Only the third pair is comparable, and it is level. So no cost was seen, and no gain is established.

## With the recovery log's backpressure

Backpressure, the audit of the log, the new rules for late writes, the shared manifests and the renewal of uploads followed. They too were timed together against 0.5.0, in turn on the same kind of machine, after one untimed run each.
That code still had [the early refusals](disk-overload.md) that were removed afterwards. No request failed.

| Work | 0.5.0 | 0.6.0 |
|---|---|---|
| Small objects for 10 s with seed 9113, requests/s | 94,850; 92,028; 91,944; 92,901; 97,376 | 93,930; 99,662; 96,666; 94,420; 91,797 |
| The servers' CPU time for one of those, µs | 153; 158; 158; 155; 148 | 153; 146; 150; 153; 157 |
| `FEED=small-reads SCENARIO=ssd` at 1,700 requests/s for 30 s: GET / PUT p99, ms | 50 / 758; 38 / 72; 55 / 618 | 38 / 112; 40 / 963; 38 / 151 |

The small objects are level. On hard disks, 0.6.0 met the limits in two of three runs and 0.5.0 in one, which does not establish a gain.
Each run draws other sizes and arrivals, and the PUT limit was missed whenever a disk wrote about 70 MB/s or more.

The final code then alternated with 0.4.0 in `scripts/bench-main-job.sh --photos 20000 --seed 5527`, without an untimed run. Its highest rates were 81,343, 105,590 and 105,609 requests/s, against 45,931, 34,767 and 90,566.
The two low figures of 0.4.0 were not examined. It had reached 84,032 to 94,497 in an earlier series, beside 87,739 to 108,636 for this release.

## With the early move of the log and the wait behind a proxy

The notices of the log nodes, the finer dependencies of a read and the rule for one batch followed. Commit 8e52aff7 alternated with 0.5.0 in the same way, with seed 3107. No request failed.

| Work | 0.5.0 | 0.6.0 |
|---|---|---|
| Small objects for 10 s, requests/s | 87,512; 81,932; 96,865; 93,930; 92,477 | 87,433; 90,963; 92,767; 97,135; 95,806 |
| The servers' CPU time for one of those, µs | 161; 171; 148; 153; 155 | 161; 155; 154; 147; 150 |

They are level. This load uses no proxy and no copy, so it shows neither [the wait for a close](bugs/retransmitted-write-behind-a-proxy.md) nor [the record of a copy](bugs/salvage-omits-shared-copies.md).
