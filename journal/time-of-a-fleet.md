# Where the time of a fleet goes

## Questions

One machine cannot answer these, because 3,000 data nodes leave it 7 millicores for each.

1. Does one Raft group carry 300,000 reads and 40,000 writes a second from 64 or more gateways, and if not, which machine runs out of what?
2. How does the members' CPU time grow with the rate, at 3,000 data nodes?
3. Does the return of a zone of 1,000 nodes miss the limits on separate machines too, or did it only because the nodes shared 8 cores?

## The machines

Three zones of virtual AMD EPYC machines, with round trips of 2 to 3 ms: 5 members of 8 cores, which is the largest size that was available, 66 gateways, 30 generators, and
3,000 data nodes on 75 machines of 4 cores. The objects have 1 to 4 KiB, since a machine has 8 GiB for data. Each generator sends to the least busy gateway of its zone, and repeats nothing.

Two properties of these machines matter below. Their packets pass through a tunnel whose two threads use the machine's own cores, and each can use only one. And their hosts steal CPU time, from a tenth of the
machines a quarter to two thirds, for minutes at a time. `host.sh sample` and `time_report.py` produced the tables. Every figure is one run.

## The first run: a collapse (b83c512c)

Steps of 15 s. The cells of the lower half have the median machine and the busiest.

| | 68,000/s | 170,000/s | 260,000/s | 340,000/s |
|---|--:|--:|--:|--:|
| Failed requests | 0 | 3.6% | 0.2%, all of one generator | 53% |
| GET p50; p99, ms | 15; 47 | 30; 2,490 | 20; 1,311 | 3,178; 5,833 |
| PUT p50; p99, ms | 66; 236 | 664; 2,982 | 130; 1,450 | 5,603; 5,997 |
| A GET's lookup at the median gateway, p50; p99 | 11; 31 | 26; 1,780 | 13; 59 | 91; over 2,000 |
| A GET's data node, p50; p99 | 2; 21 | 2; 29 | 2; 23 | 1; 45 |
| A PUT's data nodes, p50; p99 | 6; 70 | 7; 119 | 7; 106 | 39; 216 |
| A PUT's commit, p50; p99 | 52; 237 | 1,316; over 2,000 | 100; 490 | Over 2,000 |
| Cores of a follower | 1.9; 1.9 | 3.6; 3.8 | 2.9; 2.9 | 4.7; 4.9 |
| Cores of a gateway | 0.5; 0.7 | 0.9; 1.1 | 1.0; 1.2 | 0.7; 0.9 |
| Cores of 40 data nodes | 0.5; 1.2 | 0.9; 1.7 | 1.0; 1.8 | 0.8; 1.7 |

The gateways were idle for 57 to 77% of the time, and waited for the metadata group. The group did better at 260,000 than at 170,000, so it had two states. The same cluster at 100,000/s took the cut of a zone with a PUT p99 of 0.7 s,
and then collapsed for 25 s at the zone's return, with 106,238 failures.

We had expected the members' packet rate or the serial apply to be the limit. The profiles showed neither. In the bad state, **half of every member's CPU time encoded the whole placement map.**

| Cause | How it fed itself | Change |
|---|---|---|
| After a map that the recovery log had not stored within 250 ms, a gateway fetched all 65,536 partitions | Every confirmation of a moved vnode is an epoch, about 60 a second here. So a late log made every map unstored, and whole maps made the log later | Deltas start at the last stored map. Fetches for which no request waits are paced |
| The leader refused a heartbeat after those 250 ms | Each of 3,000 nodes repeated it at once, with a read of the state and a search for a relay | The reply is withheld, and the node waits for its next turn. A refusal starts no search |
| A gateway sought a relay after 75 ms of silence, for up to 19 handshakes | The slowest machines accepted 1,600 connections a second, and became slower | Each needless search doubles that silence, up to 600 ms |
| Each data node had a member connect to it every 10 s | The members made 600 handshakes a second, for 6% of their CPU time | Every 40 heartbeats |

## The second run: no collapse

With those four changes, which were measured only together, and with gateways and generators of 4 cores. At 340,000/s, 64 of 5.1 million requests failed. The cut and the power loss of a zone at 100,000/s failed none of 8 million.
A member now made 7 to 14 handshakes a second, and of the six machines with the most traffic none accepted more than 74 connections.

The limits were missed all the same. One follower lost 53 to 73% of its CPU time to its host, and a generator 60%. The median gateway saw a GET p99 of 142 ms. Two causes were the store's own:

| Cause | Evidence | Change |
|---|---|---|
| A lookup whose key shared one of 262,144 slots with a write in flight needed ReadIndex, and waited for that write | 8,700 lookups a second, in 5,900 batches for the leader. The share followed the commits in flight: 0.13% at 68,000/s, where collisions explain 0.09, and 1.2% at 260,000/s, where they explain 0.8. Above 1%, the PUT's latency becomes the GET's p99 | A second table with other bits of the hash. In a unit test, 2,000 writes collide with fewer than one lookup in 2,000, instead of one in 130 |
| Data nodes read the index at the leader | 27% of the leader's CPU time while a zone returned, before encoding | They read at the followers |

We first planned to repeat an unconfirmed lookup at the leader in the next round. That would have helped only with a follower that is behind: the leader must wait for a colliding write too.
A larger single table would have needed a new protocol, and the second table leaves release 0.4.0 its low bits.

## The third run: selected machines (5a67d4f9)

Members, gateways and generators now ran on the machines that had lost the least CPU time in a probe of 15 s. That favours the store, and stealing still came and went.

| Load | Failed | GET p50; p99, ms | PUT p50; p99, ms |
|---|--:|--:|--:|
| 136,000/s | 0 | 15; 68 | 97; 334 |
| 200,000/s | 0 | 18; 87 | 140; 618 |
| 340,000/s for 40 s | 450 | 30; 1,040 | 485; 2,195 |

At 100,000/s, the freeze and the power loss of the leader's zone failed none of 7.5 million requests. The PUT p99 of the fault's second was 1,147 and 643 ms, and the slowest PUT took 2.4 s.
Commits were now most of a PUT's time, so the members got [a pipeline for applying the log](metadata-time.md#changes).

## The fourth run: the full rate (f3f58697)

The machines were selected in the same way. Ninety of them ran 33 data nodes each, and six ran five with `--log-dir`. No answer was wrong in any row.

| Load | Requests | Failed | GET p50; p99, ms | PUT p50; p99, ms | Cores of a member |
|---|--:|--:|--:|--:|--:|
| 68,000/s for 20 s | 1.4 million | 0 | 18; 140 | 59; 242 | 2.0 |
| 136,000/s for 20 s | 2.7 million | 0 | 16; 175 | 54; 240 | 2.3 |
| 340,000/s for 300 s | 102 million | 0 | 23; 266 | 96; 713 | 3.5 |
| 136,000/s for 130 s, while 300 nodes join and 33 retire | 17.7 million | 0 | 22; 91 | 90; 418 | Not sampled |

**One group carries the rate, but not within the limits:** no second of the first three rows met both, and 11 of the last row did. The p99 did not fall with the load, because a few slow machines decide it.
At 136,000/s the median gateway had a p99 of 44 ms for GET and 223 ms for PUT, and at 340,000/s of 85 and 678 ms.

| At 340,000/s, at the median gateway | p50, ms | p99, ms |
|---|--:|--:|
| A GET's lookup | 14 | 58 |
| A GET's data node | 0.4 | 38 |
| A PUT's data nodes | 14 | 134 |
| A PUT's commit | 59 | 508 |
| Within the commit, at the leader: Raft | 24 | 202 |
| Within the commit, at the leader: the recovery log | 15 | 250 |

| Role | Cores that the processes used, median | Stolen CPU time, %: median; 90th percentile; highest | Other |
|---|--:|--:|---|
| Members | 3.5 | 6; 17 at most | 29% idle. The leader has 32,000 packets a second |
| Gateways | 1.0 | 10; 25; 45 | 39% idle, and 26% in the tunnel |
| Data hosts | 1.0 | 11; 22; 31 | The disk is 58% busy |
| Generators | | 11; 28; 59 | |

### Growth and balance

The 300 new nodes were 9.1% of the fleet. In the 57 s after their start, 14 GB of about 143 were copied, or 10%, which includes the catch-up of slow nodes. The 33 retiring nodes were empty within 36 s.
Afterwards every node had 0.995 to 1.009 times its share of the bytes. The vnode counts were far less even, 27 to 127 where 60 is the share. We did not examine why; the partitions that took the uploads during the outages are a likely cause.

`fsck` then checked 19,682,702 objects and 59 million copies in 98 s, and found no fault.

### A zone fails at 227,000/s

Only the generators and gateways of the two other zones ran, at their full rate. The zone had the leader and a second member, and was away for about 10 s each time. Between the faults the p99 was about 130 ms for GET and 350 ms for PUT.

| Fault | Failed | PUT p99 in the fault's second, and in the worst of the return, ms | Slowest PUT, s |
|---|--:|--:|--:|
| Freeze | 0 | 1,147; 811 | 1.9 |
| Cut | 0 | 1,262; 2,212 | 5.0 |
| Power loss | **1,220,323**, of which 1,015,234 were GETs | 4,620; 6,029 | |

The power loss failed requests for 8 s, and the zone's return for 8 s more. The new leader was elected after 0.2 s, but a majority confirmed it only 3.9 s later, and the gateways answered `SlowDown` meanwhile.
We infer that one of the three remaining members, which were all needed, was behind. The cause is not confirmed, and the failures at the return were not analysed. This is a [known issue](../README.md#known-issues).

### Every machine loses power

The idle fleet lost power at once, and was started again without one rack of 248 data nodes. The members' directories kept their unsynced writes, and the data nodes' did not.
Without any command, the status reported writes as working 14 s after the start, and reads as working throughout from 26 s on. By 42 s it showed the rack as down.

The generators then read back 15,436,776 objects, and all were correct. Ten generators had lost their lists of the other 4.2 million keys in the power loss of their zone, so only `fsck` checked those, before this restart.

## Answers

1. One group carries 340,000 requests a second from 66 gateways for five minutes without an error. No role ran out of cores.
2. A member's CPU time is about 1.6 cores for the fleet, and 5.5 µs for each request, by a line through the three steady rows. The number of gateways and nodes was not varied.
3. The return of a zone misses the limits on separate machines too, for several seconds.

## What stands in the way

A GET needs two to three round trips, about 6 ms here, and a PUT about 15 ms with its syncs. The medians are three to six times that, even at a fifth of the rate.
Part of it is deliberate: with 64 gateways, each paces its batches so that the members' cost does not grow with their number. The rest was not separated from the tunnel and the stolen time.

The p99 is not a property of the store alone on these machines, since a generator that loses half of its CPU time counts its own delay. The commit's p99 is the store's own problem, though:
from 136,000/s to 340,000/s it grows from 105 to 508 ms, about equally in Raft and in the recovery log. The next steps are to repeat the fourth run on dedicated machines, and to trace the slow frames of the recovery log and the first seconds after a power loss.
