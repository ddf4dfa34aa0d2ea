# The baseline

The main job first ran from start to finish at commit `f824555`.

`scripts/bench-main-job.sh` on a 32-core AMD EPYC guest with one ext4 disk, servers on 16 cores and the generator on the other 16.
Compilers and tests were running on the same machine, so this is one noisy run. `docs/performance.md` compares with the baseline on
a quiet machine.

| Run | Result |
|---|---|
| Closed loop, 256 clients | 36,963 requests/s, GET p99 13.8 ms, PUT p99 27.5 ms |
| Open loop, 3 s steps | Within the limits at 38,256/s once, and over them at 27,101/s later |
| Open loop, confirmed for 10 s | 21,213/s, GET p99 11.9 ms, PUT p99 27.4 ms, 523 µs of server CPU for each request |
