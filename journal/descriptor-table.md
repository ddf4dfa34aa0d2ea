# Growing the descriptor table at the start

The entry [Admission control in the gateway](admission-control.md) states the problem and the method.

## The p99 after a flood

Half of the capacity had a p99 of 430 ms right after a flood. The flood was a wrong guess: without one it was 375, 319 and 522 ms. That row starts a new generator without a warmup. Linux doubles
a process's descriptor table on demand, and with several threads each doubling waits for an RCU grace period: a loop of `dup` stalls for 14 to 36 ms at 256, 512 and so on. Requests pile up meanwhile,
need more connections, and cause the next doubling. A gateway's `accept` stalls in the same way. Every node and the generator now grow the table at their start. The p99 is then 9, 9 and 8 ms,
and 7, 7 and 8 ms right after five times the capacity.
