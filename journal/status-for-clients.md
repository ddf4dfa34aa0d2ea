# A status that says what clients see

## Problem

The status inferred the service from the placement map. It said `Writes WORKING` while every PUT got 503 because no gateway could reach
the data nodes. It forgot a dead gateway at the next election, showed 75% full while every write was refused, and called a cluster without a backup `SAFE` without a warning.

## Decisions

| Subject | Choice | Rejected, on paper |
|---|---|---|
| Reads and Writes | The share of 5xx answers in the gateways' last 5 s, with the 1% of the alert rule. A cause that the map shows takes precedence, since it also holds without requests | Probe writes from each gateway would create garbage and disk seeks for ever. Remembering the last failure would report an outage after its end. The price is that a fault that only requests reveal does not show on an idle cluster |
| Gateways | One row in the index, written when a gateway first reports, until `node forget-gateway` | Forgetting a gateway when it stops cleanly would hide a restart that never completed |
| Space | The largest size S for which the racks and hosts hold N times S, when each holds at most its limit of copies. It is found by bisection, once for the capacities and once for the free bytes | The sum of the disks overstates racks of 5, 2, 2 and 1 disks by a third |

With those racks and disks of 400 MiB, the status reported 3,000 MiB as usable. Uploads had their copies in three racks until at least 2,958 MiB (98.6%),
nothing was copied, and the warning came at 85%.

## The first estimate of a move

The first estimate was up to 19 times too long. Its only sample was the second in which copying began. That second is now left out, and two whole ones are required.
In a join on emulated hard disks the first estimate was then 41 s, for a true 34 s. Later ones were up to 2.8 times too long, and the remaining bytes stood still
for up to 15 s at a time, because a vnode counted in full until it was confirmed. The bytes copied since each node's last confirmation are now subtracted.

## Further cases and limits

- The status remembers up to 1,024 gateways.
