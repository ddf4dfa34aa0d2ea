# The Raft driver: threads, packing, reads and elections

## Problem

Every PUT waits for a proposal and every GET for a ReadIndex round, so the driver's latency and CPU time are on
the main path. A deterministic simulator must also be able to run it, and failover must take under 1.2 s.

## Structure

`replica.Core` has no goroutines, clock or sockets. The usual runtime is one event loop fed by channels. This
one is a mutex instead: the goroutine that holds an input (an RPC reader, a proposer, a disk worker) steps the
core and sends the output itself. That avoids two goroutine hand-offs a message. The event loop was not built,
so there is no figure for the difference.

## What each feature gains

`go test ./internal/meta/consensus -bench .`: three voters in one process, loopback TLS, a synced log on the real
disk, and a state machine that discards its input. Each feature was switched off alone, in a scratch copy. Three
alternating runs on a shared 32-core machine; the ranges are the lowest and highest run. CPU time is that of all
three members. A proposal has 256 bytes; in production it is a gateway's whole batch.

| Proposals | Clients | Per second | p50 (ms) | CPU (µs) |
|---|--:|--:|--:|--:|
| Packed and pipelined (chosen) | 16 | 10,000–13,800 | 1.1–1.5 | 207–304 |
| No packing: one message for each proposal | 16 | 8,700–11,100 | 1.2–1.6 | 343–491 |
| No pipelining: the next pack waits for the apply | 16 | 7,800–9,900 | 1.5–1.9 | 215–279 |
| Packed and pipelined (chosen) | 256 | 51,100–74,300 | 3.1–4.6 | 68–96 |
| No packing | 256 | 18,200–29,000 | 7.8–12.3 | 194–315 |
| No pipelining | 256 | 55,400–68,800 | 3.5–4.3 | 59–75 |

Packing uses no timer: proposals wait only while the leader's own log write is in progress, which they would
wait for anyway. Pipelining gains about a quarter at 16 clients and nothing at 256, on a loopback round trip.

| Reads on a follower | Clients | Per second | p50 (µs) | CPU (µs) |
|---|--:|--:|--:|--:|
| Shared rounds, two messages (chosen) | 1 | 7,400–9,100 | 98–137 | 164–211 |
| Raft's own round, six messages | 1 | 3,400–4,000 | 242–254 | 485–540 |
| Shared rounds, two messages (chosen) | 64 | 110,000–122,000 | 393–421 | 23–30 |
| Raft's own round | 64 | 76,700–95,300 | 600–689 | 25–38 |
| No sharing: a new round whenever a read waits | 64 | 2,000–2,600 | 22,700–31,400 | 1,690–2,140 |

The last row overstates the gain of sharing, because that variant also starts a round on every other input.

The two-message round: among three voters, a follower and the leader are a majority. The follower's request
carries its term and is sent after the reads arrived, so it proves what a heartbeat reply would prove. Five voters
use Raft's round. In one run, a follower's read took 325 µs with five voters and 85 µs with three; the leader's
took 192 µs and 110 µs. So with three voters a follower is the cheaper member to read from.

The two-message round was deleted once lookups became quorum reads. It then served only listings and fallbacks, only in
groups of three, and it needed its own proof across membership changes. The effect on the mixed workload was not measured.

In a profile of the 64-client and 256-client runs, futex calls and other system calls were 38% of the samples, and
`select` on the shared shutdown channel was a large part of the waiting callers' cost. That was left alone: each
call is a whole batch, and the rates are several times what the gateways send.

## Elections

This is the first version. [leader-failover.md](leader-failover.md) has the present one.

Raft's timer fires between one and two timeouts, drawn from `crypto/rand`. For a bound of 1.2 s the timeout would
have to be under 0.6 s with no allowance for a split vote, and a simulation could not replay it. The core calls
`TickQuiesced` and campaigns itself, in the order of the member list: after 0.70 s, 0.85 s and so on. A voter that
rejects a candidate with a shorter log campaigns at once. A follower that hears nothing for 0.15 s probes the
leader, and a refused connection starts the election. On the simulated clock, with three and five voters, failover
takes at most 16 ticks (0.8 s) after a freeze and 6 ticks (0.3 s) after a kill.

Missed ticks are dropped, so a follower that was not scheduled does not count that time against its leader.

## A wrong first version

A member with a stalled disk first refused all reads. When the members share a disk, they stall together, nothing
commits, and every one of them could have answered. Now a stalled member refuses a read only if it lacks the entry
that the read needs.

## Failover with real processes

The longest PUT and GET through a gateway, in closed loops, four runs each on a shared machine. No request failed.

| The leader | Longest PUT (ms) | Longest GET (ms) |
|---|--:|--:|
| is killed | 171–207 | 168–208 |
| is frozen with SIGSTOP | 668–690 | 657–683 |
| gets SIGTERM | 18–28 | 10–18 |

With all 11 processes of a local cluster and 512 closed-loop clients on 2 cores for 40 s, the term did not change.
