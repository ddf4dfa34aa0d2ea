# The console and its request rates

## Where it runs

| Option | Verdict |
|---|---|
| On each node's monitoring port | Rejected. That port has no authentication, and it would need a stored password |
| On the gateways, behind an access key | Rejected. It would put an admin page on the public port, and a browser cannot sign requests |
| A command of its own, with the cluster secret | Chosen. Nothing listens unless an operator asks, and the page sees only what `status` sees |

The token is the first path segment and not a cookie, because cookies for 127.0.0.1 are sent to every port. The scripts build only
text nodes, and the content security policy requires Trusted Types, so an assignment of markup would throw.

## Rates and latencies

Gateways already send the leader a heartbeat every second, and already keep Prometheus histograms. The heartbeat now carries the
difference between two readings of those histograms, 5 s apart. A second, finer histogram would add work to every request. The price
is bucket resolution: with 330 nodes on 6 shared cores at 1,000 requests/s, the load generator measured a GET p50 of 20.0 ms and a
p99 of 88.1 ms over 72 s, while two 5 s windows near the end showed a p99 of 61 ms and 49 ms, the first with a p50 of 17 ms. The
generator also counts its own queueing, so these are not the same quantity.

The cluster's percentile is that of the slowest gateway. Merging buckets would give the true percentile, but would hide one bad
gateway among many.

## The picture

One row for each rack and one bar for each node fit 330 nodes in 800 by 510 pixels. Healthy nodes are grey, so colour marks only
the exceptions, and a symbol repeats each colour. The README's screenshot is of 339 real processes:

```sh
photostore dev --detach --meta-nodes 5 --gateways 4 --data-nodes 300 --racks 10 --partitions 16384 --node-flag data:--capacity=16MiB
photostore bench --seed 1 --photos 60000 --sizes 8KiB-24KiB --preload-only
photostore background cap 100KiB
photostore dev add --data-nodes 30
photostore node retire data-44 data-187 data-252
photostore bench --seed 1 --photos 60000 --sizes 8KiB-24KiB --skip-preload --rate 1000 --duration 72s
```

data-136 was killed 25 s into that run. None of its 71,826 requests failed.

## States that were false

The page kept its last status when the leader was gone, so its title said `SAFE` during an outage. It now shows nothing from an
earlier status. The order is what clients experience, the risk, and the command. The tests drive Chromium through the DevTools protocol,
because a dump of the page cannot type, point or watch a value change. They found that `pointerover` also fires when new advice
moves the page under a resting pointer, which changed the selected node just as it failed.

At first only the leader kept the progress bar's total, so an election reset a retirement of hours to "0 done". A field in the map
would raise its epoch and send it to every node. The total is a setting instead, which the leader commits within 0.5 s when it changes.
It changes when work is added or the last vnode is done, and not with each vnode. A new leader subtracts what its own plan has left.

## Further cases and limits

- Each cell is a data node, and its bar is the used part of the disk. A node is marked `+` while it copies, `−` while it retires, `○` once it is retired, `!` if it is slow or full, and `×` if it is down.
