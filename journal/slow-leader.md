# A leader that is lastingly slow

## Problem

A leader whose syncs took 200 ms kept its role, and the PUT p99 stayed at 0.5 to 0.7 s. Leadership moved only when a write took 0.75 s, and never for a lack of CPU time.

## Decision

Package `slowness` compares the members. Each one times its own log writes and applies, pings the others ten times a second, and returns its figures in its answers.

| Choice | Reason |
|---|---|
| The others measure a member's round trip | A process that runs for 20 ms of every 200 gets its own answers within those 20 ms |
| Windows of 0.5 s on the real clock | Such a process misses most ticks of the Raft core, so five windows of ticks would take it 6 to 10 s |
| The median, or a longer time if such operations fill half a window | A mean reacts to one pause of a loaded host. A plain median misses a disk that stalls in one write of ten |
| Slow means over 3 times the delay of a *majority* of the others, plus 30 ms, in 5 windows in a row | Without a fast majority every commit still waits for a slow member. The PUT limit is missed from a sync of about 65 ms |
| A successor that is as slow as its predecessor was, while that has recovered, leads for 10 minutes | The load is then the cause, and would follow the role for ever |
| A slow member is advice in the status, and no fault | It still stores and votes |

A ban on a former slow leader for some minutes was dropped on paper. With three members, it would leave the third unrelated fault without a successor.

## Measurements

Three members, 500 requests/s, syncs delayed with `strace -e inject`, and 12 s for each fault in turn on one cluster. The table has the PUT p99 of single seconds, in ms.
The machine was shared, at a load average near 100. There is one run before, and two after. No request failed.

| Fault of the leader | Before | After: the first 2 or 3 s | After: the rest |
|---|--:|--:|--:|
| Syncs +50 ms | 233–692 | 105–135 | 4–29 |
| Syncs +200 ms | 467–922 | 362–532 | 6–23 |
| Syncs +500 ms | 1,434–1,548 | 602–1,327 | 5–20 |
| Stopped for 180 ms of every 200 | 174–186 | 184–245 | 4–36 |
| Syncs of all members +200 ms | 487–930 | 469–578 | The same, and no handover |

The run before shared its cores with other benchmarks, and so did a third run after. That one handed over at the same times, and had up to 967 ms afterwards.
A slow link is covered only by the unit tests.

To look for false alarms, four clusters and 24 busy loops shared 2 cores for 100 s, at 20 to 1,000 requests/s. The last was overloaded, with latencies of 20 s.
No leader changed, and none of 176 member lists named a slow member.

## Must a commit wait for the leader's own sync?

Raft does not need it: the followers' majority commits the entry. But with asynchronous storage, the library applies only the entries that are in the local log. Applying them earlier was not built, because three rules rest on that order:

- A member's applied entry counts as its acknowledgement. After a crash, a state ahead of its log could look like a rollback.
- The change table of quorum reads is filled by the log's writer.
- The recovery log's frames are read from the stored log.

It would gain only during the 3 s before a handover, and nothing for a slow CPU or link.
