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
| Slow means starved ([below](#withheld-cpu-time)), or over 3 times the delay of a *majority* of the others, plus 30 ms, in 5 windows in a row | Without a fast majority every commit still waits for a slow member. The PUT limit is missed from a sync of about 65 ms |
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

## Withheld CPU time

On 300 nodes, a leader whose host withheld half of its CPU time tripled the PUT latency and kept its role for 137 s. Pauses of some milliseconds hardly move a median, but a commit passes the leader several times.
A lower margin on the delay would mistake a member in a more distant zone for a slow one.

So each member arms a kernel timer 100 times a second, and counts the share of the time in which it wakes over 1 ms late. That share does not depend on distance.
A member is also slower than another if its share exceeds twice the other's plus 0.2, unless the other's delay is the slow one. The majority, the five windows and the hold apply as before.

| Measure | Result |
|---|---|
| Steal in `/proc/stat`, or a cgroup's `cpu.stat` | Not built. Each shows one cause, and neither shows a stopped process |
| Run delay in `schedstat` | Mostly the process's own threads: 1.5 times the run time of a healthy follower, and 2.8 times for a leader beside a busy loop |
| The timer's expirations, counted in the kernel during a blocking read | It excludes the Go scheduler, and looked the most exact. But it showed about 0% under a cgroup quota, apparently since the kernel throttles on the return to user mode, and only 17% beside a busy loop |
| The same with `SCHED_BATCH` | 43% beside a busy loop. It still ends in the kernel |
| **The timer through the network poller, timed in user mode** | 60 to 85% under the quota, 20 to 45% beside a busy loop, and 0 to 4% for a leader that uses 41% of its own core |

One window has only 50 samples. With pauses of 3 ms the share varied from 19 to 53%, and never passed in five windows in a row, so it is now the mean of two windows.

Three members and 1,000 requests/s. The leader had one core, and everything else three. Other work used the machine's other cores and at times these, at a load average of 60 to 140.
Old and new ran alternately, three times. The figures are the PUT p50 / p99 in ms, from 5 to 9 s after the fault began. A healthy run has about 10 / 25. No request failed, and the old code never handed over.

| Fault of the leader | Old | New | Handover after, s |
|---|---|---|---|
| Stopped for 30 ms of every 60 | 22 / 57, 58 / 131, 28 / 118 | 10 / 22, 14 / 27, 21 / 51 | 3.2, 3.8, 2.8 |
| A cgroup quota of 15 ms in 100 | 46 / 96, 59 / 107, 40 / 89 | 12 / 25, 15 / 39, 188 / 386 | 2.6, 2.8, 2.8 |
| A busy loop on its core | 18 / 30, 19 / 34, 20 / 32 | 13 / 26, 11 / 23, 18 / 51 | 4.3, 3.0, 7.4 |
| A real-time process takes 3 ms of every 6, like steal | 22 / 38, 35 / 81, 21 / 48 | 44 / 85, 11 / 26, 14 / 31 | None in 9 s, 2.9, 2.8 |

The run with 188 ms had returned to 20 ms for three seconds after its handover, and the cause of the later rise is unknown. Four more runs had 8 to 18 / 20 to 48.
The last two faults give shares of only 30 to 45%, so followers that lose 10% themselves delay or prevent the handover. An idle member takes 4 to 9% of a core, against 4 to 6% before.

**Equally starved members.** With the race detector and 24 busy loops on the same 4 cores, the rule on delays moved leadership twice in a minute: whichever member led took 113 to 211 ms to store an entry, and the others 16 to 25.
That rule now first multiplies a member's delay by the square of the CPU share that the less starved of the two members gets. The square is fitted to those two cases.
Seven runs of 20 to 50 s followed, with 0 to 24 busy loops or an overload, six of them with the race detector. The median shares were from 4 to 94%, the leader's up to 1.8 times a follower's, and no window showed a starved member.

**Not measured.** A real hypervisor's steal, and zones at real distances. A leader whose own work fills every core also wakes late, and may hand over once in 10 minutes if the followers have idle cores.

## Must a commit wait for the leader's own sync?

Raft does not need it: the followers' majority commits the entry. But with asynchronous storage, the library applies only the entries that are in the local log. Applying them earlier was not built, because three rules rest on that order:

- A member's applied entry counts as its acknowledgement. After a crash, a state ahead of its log could look like a rollback.
- The change table of quorum reads is filled by the log's writer.
- The recovery log's frames are read from the stored log.

It would gain only during the 3 s before a handover, and nothing for a slow CPU or link.
