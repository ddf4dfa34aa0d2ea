# Leader failover

## Problem

A frozen leader stopped writes for 0.75 s, and the goal for the worst second is 0.5 s. On 330 data nodes, a leader that resumed
after 6 s slowed the lookups of the whole group. A slow command moved leadership 62 times. The timer also rested on the deprecated `TickQuiesced`.

## The timer

Followers no longer tick Raft at all. Raft then ignores candidates for as long as it knows a leader, and the driver calls
`ForgetLeader` when its own timeout ends.

| Change | Reason |
|---|---|
| The timeout is 5 ticks (0.25 s) instead of 14 | The goal |
| It grows to twice the longest silence that a leader survived in the last 30 s, up to 12 ticks | A fixed short timeout would depose a leader on an overloaded host again and again |
| A pre-vote that arrives early is kept until the timeout ends | The campaign no longer needs a margin of two ticks for the members' phases |
| A candidacy still gets 12 ticks | Votes need syncs, and a slow disk must not make elections fail for ever |
| A follower keeps a call open to its leader | A reset connection starts the election at once |
| Members send each other an empty message every second | Followers had no open connection to each other, so an election began with handshakes. Its gain alone was not measured |

Five members on a shared 32-core machine with a load average of 70 to 170. One run each; the ranges cover four failovers in that run.
These runs precede quorum reads and the empty messages.

| | 0.1.0 | Now |
|---|--:|--:|
| Freeze to new leader, every link 20 ms | 706–763 ms | 283–331 ms |
| Worst second's PUT p99 in that run, where the median PUT took 190 ms | 1,163 ms | 795 ms |
| Worst second's PUT p99 after a freeze, loopback, 12,000 requests/s | 762 ms | 322 ms |
| The same after a kill | 185 ms | 138 ms |
| Kill to new leader, loopback, 2,000 requests/s | not measured | 27–71 ms |

After a kill, 18 to 60 ms pass before the followers see the reset, and the election takes 5 to 11 ms.
With 13 processes and 512 closed-loop clients on 2 cores for 60 s, the term did not change.

With quorum reads and PUTs without a lookup, `go test ./test/roundtrips -run NONE -bench Frozen -benchtime 1x` gave these figures.
Every link takes 20 ms, the client's included. Three alternating runs of four freezes each, at a load average near 40:

| | 0.1.0 | Now |
|---|--:|--:|
| Median PUT | 177–200 ms | 94–106 ms |
| Worst second's PUT p99 | 1,139–1,229 ms | 463–485 ms |

Two earlier runs, at a higher load, gave 453 and 709 ms. The cause of the latter was not found. In the traced one, the followers
timed out after 210 to 245 ms, the election took 45 ms, the gateway learned the leader 35 to 45 ms later, and its commits took 50 ms more.

## The member that returns

The first guess was that gateways prefer the returned member, because it is idle, and then wait for its backlog. That costs only a hedge delay.

Every ReadIndex round sends a heartbeat to every member, so thousands pile up for a frozen one, and it answers them all when it resumes.
A new leader does not know where its predecessor's log ends. In that state Raft replies to each answer with up to 1 MiB of the same
entries, which the leader encodes while it holds the lock that reads and commits need. On the simulated network, a backlog of
100 entries was sent as about 40,000. With one heartbeat per tick to a silent member, and one answer per tick from a member whose
position is unknown, it is under 500. On real processes, the second in which a leader resumed after 4 s had a GET p99 of 88 ms
before and 26 ms after, against 10 and 20 ms in the neighbouring seconds. The run on 330 data nodes was not repeated.

The transport closes a silent connection after about 5 s, which drops the backlog. That may be why a second attempt with a 6 s pause showed nothing.

## False stalls

A leader handed over when its apply made no progress for 1.5 s and a follower had *stored* the log. A slow command is slow everywhere, so
the successor did the same. It now hands over only if the successor has finished the same kind of work, and in at most half the time.
A stalled log still moves leadership after 1.5 s, and a stalled apply after 1.5 to 2 s, since reports come once a second.

## A second frozen member

When a zone fails, the first member in the campaign order may fail with the leader, and the next one waited 150 ms for its turn. A turn now ends after one tick, unless its member has sent a pre-vote request.
Split votes need no rule: candidates draw random terms, so the one with the lower term gives way.

One silence of 0.3 s used to raise the timeout to 0.6 s for 30 s, which left too little of a second for a PUT. It now rises to 0.45 s, and to 0.6 s only after a second silence of 0.25 s.

Five members and nine data nodes shared one core, at 1,000 requests/s. The leader, the first other member and three data nodes were stopped for 3 s, five times in each of three alternating runs.
A DELETE needs only a commit, so its latency covers the election, the recovery log and the gateway's search for the leader.

| | Before | Now |
|---|--:|--:|
| Longest DELETE of a freeze | 375–537 ms, and about 1 s in one freeze of each run | 336–393 ms |
| Worst second's DELETE p99 from the return on | 950–1,098 ms | 193–283 ms |

The second row and the outliers of 1 s also reflect other changes of the same period, above all that stalled PUTs no longer overload the gateway. With nine cores, four freezes took 266 to 309 ms, and the return's p99 was 20 ms.
The new leader inherits the recovery log's epoch 1 to 2 ms after its election. A gateway needs no polling, because a follower holds its read until there is a leader.
