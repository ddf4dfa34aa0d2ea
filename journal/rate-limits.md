# Limits for each access key

## Problem

[Fair shares](fair-shares.md) protect other keys from a flood, but an operator could not cap a key below the cluster's capacity. A cap must hold across dozens of gateways,
whatever the load balancer does, and a request cannot afford a call for it.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Divide the limit by the number of gateways | A client on one of 27 gateways would get 4% of its limit |
| Lease tokens from the leader | The first request waits for a call, and an election stops reads that otherwise continue |
| Gossip between gateways | Gateways do not know each other |
| **One bucket at the leader, of which each gateway holds a share and reports its use** | A short overshoot, which becomes a debt |

The answer to a report replaces the gateway's balance. If it only adjusted the rate, a debt would be repaid twice, locally and at the leader. A share follows what the gateway has
used, plus an even part of the rest, so it needs no estimate of the refused bytes.

A transfer is charged as its bytes pass the socket. Charging its declared size would let one phone block its whole role by announcing 5 GiB. Slowing it down would hold
transfer memory that other keys need, and would count as the gateway's delay under invariant I6.

## What failed

- Shares that followed each report oscillated. When the leader was lost, four gateways froze at shares that missed the limit by 15%. With a moving average they are within the test's 10%.
- The ledger first reset a key whenever a report had other limits. A long transfer under the former limit would have reset the new one four times a second. Each pair of a key and its limits now has its own account.
- A refusal is a 503, so one key at its limit would have made the status `PARTIAL` and fired `PhotostoreServerErrors`. It is now counted apart.

## Results

Eight clients, half of them with session credentials, read 100 kB through two gateways for 20 s, as fast as they could. One second of burst adds 5% to such a period.

| Limit | Admitted a second | Refused a second |
|---|--:|--:|
| 100 requests/s | 105.2 | 1,592 |
| The same, with the leader killed | 104.1 | 1,657 |
| 5 MB/s, or 50 requests/s | 52.0 | 1,695 |

`limiter_test.go` runs the same code for 1, 2 and 27 gateways on a simulated clock. A limit of 5 requests/s on 27 gateways admitted 9% too many in the first minute,
because each gateway admits one request on any positive balance.

## Tolerances

Each gateway reports its usage to the metadata leader four times a second and gets a share of the limit. That gives these tolerances:

| Situation | Tolerance |
|---|---|
| A key that stays above its limit | Over any period it gets its limit, within two seconds' worth plus one request for each gateway and the transfers in progress |
| A key starts to use a gateway | That gateway may admit one second's worth before its first report, which the key then repays |
| The load moves between gateways | Requests below the limit can be refused for up to 2 s |
| There is no leader | Each gateway keeps its share. A new leader forgives the debts |

## Further cases and limits

- A transfer that has begun is never slowed. Instead, the key's later requests are refused until its average is within the limit again, so choose a bandwidth of several objects a second.
  Only the bytes to and from clients count, so a copy costs almost none.
