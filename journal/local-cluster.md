# The local cluster and the test harness

## Problem

`dev start`, `dev add` and `dev stop` run in other processes than the one that created the cluster, and users kill nodes by PID.
Something must know which nodes run, without ever signalling an unrelated process.

## Options

These were compared by reasoning; only the last was built.

| Option | Weakness |
|---|---|
| A supervisor with a control socket | One more process to kill, after which the cluster cannot be managed |
| `kill(pid, 0)` | True for a zombie, which a container without an init process never reaps, and for a reused PID |
| The PID and its start time from `/proc` | The main thread is a zombie while other threads may still hold the sockets |
| A `flock` that each node inherits | None found: the kernel releases it when the process closes its files |

`processes.json` keeps the last PID of a stopped node. A 0 there would make a script's `kill` hit its own process group.

The harness uses the same package. Its ports come in locked blocks below the ephemeral range, because a port that the kernel
selected can be taken by an outgoing connection while its node is being restarted. It reads the source directories, since
`go test` would otherwise reuse a cached result after a server changed.

A wrong guess: that listening on a port and closing it leaves it free. One test failed to start with "address already in use",
because a parallel test forked during the probe and its child held the socket until `exec`. Holding `syscall.ForkLock` was
not enough: the regression test still failed once in five runs, at its first `exec`, where Go clones a process to test for pidfd
support. The probe now binds with `SO_REUSEADDR` and does not listen.

## Measurements

One run each on a 32-core guest that was also compiling and running tests.

| Cluster | `dev --detach` | `dev stop` |
|---|--:|--:|
| 3 metadata nodes, 6 data nodes, 2 gateways | 1.0 s | 2.1 s |
| 3 metadata nodes, 1,000 data nodes in 10 racks, 2 gateways | 11.0 s | 3.5 s |

With 1,000 data nodes, each had a mean resident size of 32 MiB after a short load, shared pages included.

## Processors

The nodes of a role share the machine's processors through `GOMAXPROCS`, unless that variable is set. A metadata node therefore does not double its processor count in a local cluster, as it does elsewhere.
