# Choosing replicas by their disks' queues

This supersedes the thresholds of [routing-around-data-nodes.md](routing-around-data-nodes.md). Its rules for writes are superseded by [write-stalls.md](write-stalls.md).

## Problem

A node counted as unresponsive after 100 ms without an answer, which exempted its hedges from the budget. Every busy hard disk meets that condition, so
an overload sent 260 hedges for 97 GETs a second. No call was canceled, so the disks stayed busy with reads whose callers had left. A write was late after a fixed 40 ms.

## Design

- A call carries its remaining time, a call that loses is canceled, and every answer reports the disk's queue time.
- A report is out of date within one seek. So a read asks the preferred replica, and names the wait from which that node should redirect it, as in MittOS.
  At 400 requests a second on six disks there are 1.1 redirects for each read. With small objects on SSDs, a gateway counted fewer than ten in a million requests.
- A call is late after three times the usual latency of its size, and its node is hung if it completes nothing for twice that. The average weighs each sample
  by its length, because cache hits would otherwise make every disk read late.

## Options for writes

Six emulated hard disks, 225 requests a second, 20 s, one run each on a shared machine. The figures are the p99 of GETs and of PUTs in ms.

| A write is late | One disk ten times slower | One disk stalls for 2 s, four times |
|---|--:|--:|
| After three times the usual latency of all owners (935080a) | 39; 1,360 | 36; 1,671 |
| Also when reads find an owner's queue long, and the hedge's commit counts the time already waited | 37; 207 | 39; 245 |
| The same, with the usual latency of the fastest owner | not run | 48; 234 |
| The same, but only from a queue of 100 ms (chosen) | 42; 216 | 51; 237 |

A commit on a busy hard disk waits for other writes on purpose, for most of the PUT's latency limit. Its own latency therefore shows a stall too late.
Without the last row's minimum, a write's own commit made the queue of a healthy disk look long. At 900 requests a second with flash, it cut the hedged writes from 265 to 63 in 20 s.

The average over all owners was a wrong guess. With six hard disks and six fast ones, the hard disks defined what was usual, and 64 clients uploaded
about 800 objects of 250 KB a second. With the fastest owner they upload 1,475 to 1,781. Release 0.2.0 reaches 2,800 there, because its fixed threshold
avoids the hard disks more strictly. With the minimum of 100 ms, one run on an overloaded machine reached 845. The second fastest owner reached 689 beside it (code not kept).

Reads first ranked a node last while it reported itself as slow. When all disks did, no read was balanced, and an overload kept them only 64 to 85% busy.
The reported queue time already includes a slow disk's excess, so that rule was deleted, and they are 90% busy.
