# A fleet that reconnects at once

## Problem

With 2,000 data nodes on 6 cores, the group lost its leader and never regained it. The former leader spent 92% of its time in TLS handshakes.

To reproduce that, three members and 400 or 700 data nodes are confined to one or two cores. The members are stopped for 12 s, so that every connection times out, and then resumed.
With 400 nodes on one core, 95% of a member's samples were in handshakes, and only 50 to 300 descriptors were open: it answered clients that had left.

## Changes

| Change | Reason |
|---|---|
| A server computes handshakes on at most half of its processors | Thousands of runnable goroutines were ahead of the Raft loop |
| A slot lasts from the client's hello to the answer | A frozen client cannot hold it |
| The newest handshake goes first, and none whose client has closed the connection | In order of arrival, an overloaded queue serves those that are about to time out |
| The members' own connections skip the queue | An election needs them. They are marked by an ALPN name, which older releases ignore |
| A client's handshake timeout grows from 5 s to a random 20 to 40 s, while its calls still fail after 5 s | Its hello costs a key generation too |
| A relay no longer ends a handshake in progress | That was more abandoned work |
| A member runs four address checks at once, and a verified node repeats an unanswered one after about 10 s | Each check is a handshake. After the first changes they were most of a member's samples |
| A background client backs off from a late leader, and first asks another member | Each late heartbeat caused a read and a route check twice a second |

## Not built

| Option | Reason |
|---|---|
| Refuse a handshake at once, and let the client sleep | A peer that has just resumed would be unreachable during the sleep. A waiting connection costs no CPU time, and is ready as soon as the server is |
| Never give up a handshake while TCP is alive | A proxy that has lost the hello would block the connection for ever |
| Session resumption | TLS 1.3 in Go still does the key exchange, which was 68% of the samples. A restarted member would also lack the ticket keys |

## Measurements

The time until the status lists every data node as up, and keeps doing so. The machine was shared, at a load average near 100. The gain of each change alone was not measured.

| Data nodes, cores, niceness of the members | Before | After |
|---|---|---|
| 400, 1, 5 | No status in 77 s | With the first six changes, one leader was kept for 70 s, but at most 209 nodes were up |
| 400, 2, 10 | 21 s | 7 s with the first six changes |
| 700, 2, 0 | No status in 70 s, twice | 54 s and 15 s |
| 700, 2, 10 | No status in 77 s | 70 s without the last change. With it, one run lost the leader again after 16 s, and had not recovered after 72 s |

## What remains

In the last row, the members were not scheduled for seconds at a time, so each new leader timed out. The idle data nodes alone need one of the two cores, and their retries take the other.
Handshakes cannot fix that: the members need CPU time of their own.

## The load of a fleet without answers

That verdict was too early. The same cores had carried the fleet before the stop, so the fleet had to cost more during the outage than before it. An idle data node took 3 millicores, and one without answers 4.4.
The members' profiles were up to 45% handshakes, and one data node had seven of them pending. [The bug's entry](bugs/late-heartbeats-multiply-calls.md) lists the five sources and their fixes.

Three members and the data nodes share one core, and the members are stopped for 12 s. Other work loaded the machine. The figures are the seconds until the status lists every node as up.

| Data nodes, and their idle load with the members | Before | All changes but the fewer announcements | All changes |
|---|--:|--:|--:|
| 160, about 70% of the core, members at niceness 10 | 37; 25; 36 | | 9; 9; 6 |
| 200, about 85% | No status in 40 s, in four runs | The same, in two runs | 40, in one run |

The first four changes lowered a waiting node to 3.0 to 3.3 millicores, but only while the members were stopped. Once they answered, the announcements took over. The four were not measured alone.

With little idle time left, the scheduler gives the leader about 60 millicores where its heartbeats need 150. The scenario `reconnect_storm_starves_members` shows that.
Longer heartbeat intervals for a starved leader, and fewer timers in an idle data node, were not tried.
