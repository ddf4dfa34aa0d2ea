# Writing through partial partitions

## Problem

No PUT succeeded while the leader was cut from the gateways only, from the data nodes only, or while one
rack of three was cut from the gateways only. With 6 of 9 data nodes frozen, writes in flight failed. In the
first three cases every process is healthy, so nothing that the leader observes shows the fault.

## Options

| Option | Why not |
|---|---|
| Move the leadership when gateways complain | Two gateways on different sides would move it for ever, and it does nothing for a rack |
| Gateways report unreachable data nodes, and the controller gives their partitions substitutes | One gateway with a bad link would move data for the whole cluster, and every new blob would lose a failure domain |
| Followers forward commits and heartbeats; an owner forwards blobs | Works, but is the same logic three times |
| A relay in the transport | Chosen. One mechanism below all callers, with no change to the map |

None of the first three was built, so there are no figures for them.

A frozen peer and a cut link look the same from one process. The difference is whether somebody else gets an
answer, so the check pings the peer directly and through up to four other nodes. The direct ping has a lead of
75 ms before and after. Without the second wait, a peer that resumes would answer both at once, and might be
given a relay that it does not need. Pings have their own connection, because a bulk connection is legitimately
silent while it carries 8 MiB.

Callers ask for the check when a call is late or has failed. A timer in the transport would have cost each of a
thousand idle data nodes twenty wake-ups a second.

## Wrong guesses

- The first design failed the pending calls of a rerouted peer and let the write choose another partition. With a
  whole rack cut off, that write would exclude the one node whose route had just been repaired and meet the next
  unknown one. A put is idempotent, so the same call is now repeated through the relay.
- The first test of 6 frozen nodes of 9 passed on the old code, although the fault was known from real processes.
  It used the planner's owners. With owners drawn at random, so that an attempt often reveals one frozen node
  only, the old code failed after 10 s and the new one passes. The cause was a limit of four attempts with
  pending calls, and that an attempt without any acknowledgement never counted as blocked.

## The stall after a partition

When a partition ended, the route check succeeded on its own connection, while the commit's connection waited for TCP's next
retransmission. Those come after 0.2, 0.6, 1.4, 3.0 and 6.2 s, and the watchdog closed a silent connection only after 5 s.

| Option | Outcome |
|---|---|
| A shorter watchdog | Rejected on paper. It would also drop the calls of a peer that is paused for 2 s |
| `TCP_USER_TIMEOUT` | Rejected on paper. It also ends a connection whose peer applies backpressure with a zero window |
| `TCP_RTO_MAX_MS` | Rejected on paper. It needs Linux 6.15 |
| The watchdog reads `TCP_INFO`, and closes after three retransmission timeouts in a row | Chosen. It covers Raft and heartbeats too |

A gateway in a network namespace was cut from all three members for nine durations from 0.8 to 5 s. The longest time from the end of
a cut to the next successful PUT was 2.0 to 2.3 s before, and 0.8 to 1.0 s after (three runs each). What remains is the second between two SYNs.

## Memory

Send queues were bounded for each connection, at 256 MiB. A fixed shared limit would let one frozen peer take all
of it. A server's queues now share 256 MiB with a dynamic threshold: a queue may hold as much as is still free.
In a test with 27 peers that do not read, 90 to 100% is in use and a 28th is still served. On the client's side a
shared limit would count each blob three times and refuse at normal load. There a finished write withdraws its
unsent frames instead, so the queues hold only buffers of transfers that are counted anyway.
