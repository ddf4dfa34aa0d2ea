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
