# Service discovery for Prometheus

## Problem

The manual listed static targets, which does not work for 1,000 nodes. The leader knew each node's address for calls, but not that of its metrics.

## Options

| Option | Result |
|---|---|
| Derive the port, as the units do with 71`NN` and 81`NN` | Rejected: wrong for every other deployment |
| Store the address in the map | Rejected: a format change and a commit for a value that no decision uses |
| Serve the list on the metadata nodes' monitoring port | Rejected: it would show the whole topology without a credential, on a port that is open to the network |
| Report the address in heartbeats, and serve it from a command | Chosen. It needs no stored state, works with the read-only credential, and listens on loopback beside Prometheus |

A list of only the reporting nodes would drop a node just when it fails, and `up == 0` would never fire. The command therefore remembers a silent node until the cluster
removes it or another node takes its address. It forgets at its own restart, and the leader's metrics of node states cover that case.
Without a leader it answers 503, because Prometheus then keeps its targets, while an empty list would remove them.

## Check

Prometheus 2.42 found all 20 nodes of a local cluster. It kept a killed data node as a target with `PhotostoreNodeDown` pending, and still had 20 targets
after the loss of the metadata majority. The test suite repeats the discovery with `promtool`.

## Further cases and limits

- If the discovery service restarts while a node is down, it omits that node until it returns.
