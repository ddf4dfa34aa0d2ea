# Deliver events from queues in the index

## Problem

Phones upload directly, so a photo service's backend sees no upload. Its workaround was to tail every gateway's request log, which drops lines, loses its buffer in a crash, and lacks expiries, sizes and entity tags.
The goal was that every committed change arrives at least once and in order for each key, at 40,000 events/s with a p99 below 250 ms.

## Where an event waits

| Option | Why not, or why |
|---|---|
| The gateway sends it after the commit | A crash between the two loses it, two gateways have no order, and lifecycle rules pass no gateway |
| A consumer follows the Raft log | The log has commands, including refused ones, and keeps only 256 MiB |
| One log of changes, with a cursor for each destination | This was the plan, and [the log existed](change-records.md). It was deleted |
| A queue for each destination, written by the state machine | Chosen |

The shared log failed on paper in three ways. Its reader applies the filters later, so a backlog needs the history of each bucket's rules and the names of deleted buckets.
One dead destination holds the keys of all buckets, and overflows by their traffic. And the size of a backlog is unknown until someone has filtered it.
Routing at the commit records each of these facts once. It costs one copy of the event for each destination that selects it.

The rows are keyed by a sequence number, so a backlog is a subtraction, and an overflow only moves the head. That is why the limit counts events and not bytes.
An overflow drops the oldest events, which leaves one gap with two times that a receiver can reconcile. Refusing uploads would have let a webhook stop the service.

The rows are CBOR, although the earlier record had a compact encoding of its own. `BenchmarkApply` with batches of 256 took 20.6 to 20.9 µs of CPU time for each PUT without events, and 20.5 to 21.0 µs with them,
in three alternating runs on three cores of a loaded machine. The time in the apply loop rose from 16.4 to 16.9 µs to 17.1 to 17.9 µs. A second parser was not worth that.

## Who sends it

The leader already runs duties that end with its term, and has the rows locally. A separate process would have needed a lease, a way to fetch the secrets, and an operator to start it.
The leader sends only entries that the recovery log has stored (I8). Otherwise an exact restore could take back a change that was announced, and assign its sequencer again.

No fencing keeps a former leader from sending. It is not needed: nobody sends an event before its key's previous one was accepted, so a stale request can hold only repetitions and events that are due.

A webhook's page is divided among its connections by the hash of the key, and the next page waits for all of them. That keeps one cursor. Its price is that an event which the receiver always refuses stops the destination
until an operator discards it. Skipping it automatically would break the promise. Batches shrink after a failure, so a receiver that renders each photo before it answers does not time out forever.

## Result

[The last table](#rate-and-delay-in-three-runs) has the runs at 40,000 events/s. With the machine to itself, a webhook had a p99 of 78 to 188 ms. Two of six runs that shared the machine and its disk missed the goal, with 281 and 687 ms.
The delay includes the commit, and these runs do not show which part had the tail.

The main job ran for 8 s from 512 clients, with the servers on 16 idle cores, in three alternating rounds:

| Build | Requests/s | Servers' CPU time for each request, µs |
|---|--:|--:|
| Before this feature | 70,770; 90,332; 89,690 | 204; 158; 161 |
| With it, unused | 86,794; 88,836; 93,581 | 164; 160; 154 |
| With an event for every PUT | 87,046; 88,941; 89,154 | 165; 162; 161 |

The medians differ by 1%, which is less than the runs of one build. The first run was also the first on its machine.

## Backdated writes

A large PUT that another write has overtaken is normally ordered just before that write. Its event would then follow its successor's, and a receiver that keeps the last event would revive a deleted photo.
A lower sequencer would be right, but would arrive out of order. Backdating is legal only while nobody can have seen the order, and a receiver sees it, so such a write now gets 503 if a rule matches its key.
`TestEventsReproduceTheVersions` replays the events of a random history, with backdated writes, and compares the order of the versions after each batch.

## Erasure

A pass of erasure counts only up to the oldest stored event, as it does for the other records. `check-erased` therefore stays right without knowing about queues, and its holder `event_backlog` only names the cause.
My first test of that never cleared. The cause was not a queue: an earlier subtest had completed a multipart upload, whose record holds the passes back too.

## Kafka

The tests use the brokers of franz-go's `kfake`, with TLS, SASL, refused writes and moving partition leaders. No Apache Kafka broker has been tried: Debian and conda-forge have only clients, and no Redpanda.
The mock brokers of librdkafka 2.0.2 gave an answer to the newest version of ApiVersions that franz-go could not decode. With the protocol limited to Kafka 2.3 for the experiment, they stored the records, and `kcat` read them in order.

## Rate and delay in three runs

The delay runs from the leader's timestamp, which precedes the commit, to the arrival. These are three runs of `scripts/bench-events.sh --duration 11s` on a virtual machine with 32 AMD EPYC cores and one disk,
which also ran the receiver. Every event arrived once and in order.

| Load | Receiver | Events/s | p50, ms | p99, ms |
|---|---|--:|--:|--:|
| Commits that bypass the gateways | A webhook that verifies and decodes | 40,000 | 23; 23; 21 | 188; 177; 78 |
| The same on half of the cores, beside the next row | A webhook that takes 10 ms | 40,000 | 102; 79; 63 | 687; 207; 145 |
| The same on the other half | Simulated Kafka brokers and a consumer | 40,000 | 28; 25; 22 | 194; 281; 92 |
| The main job from 512 clients | The first webhook | 10,900 | 17; 17; 17 | 38; 32; 33 |

That main job reached 86,800, 88,800 and 93,600 requests/s without a destination, and 87,000, 88,900 and 89,200 with an event for every PUT.

## Further cases and limits

- `mc event add` needs `--event put,delete`, because reads have no events.
- The index does not know the client's address or the request's ID, so those fields of a record are constant. No test event follows a new configuration.
- To keep the order of events, a large upload to a key with a rule gets 503 if a later write of the same key overtakes it. The SDKs then repeat it.
- A notice of lost events can be repeated with a longer period and a higher count, so a receiver must not add the counts.
