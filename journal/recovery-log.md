# The recovery log and the commit core

## Problem

Release 0.4.0 synced the *position* of each commit on some data nodes, and a restarted group compared its log with their heartbeats.
Seven known issues and three later finds had one cause: the nodes that took a witness and the nodes that a restart waited for need not
intersect. The round fell back to two nodes or one, the set of nodes followed the map that a rollback takes back, and a reader could see an entry
that no data node knew. A position also rebuilds nothing. The simulation ran its own copy of the commit handler, without any of these steps.

## Design

`internal/meta/commit` has the argument, in `doc.go` and above `Search`. In short: the leader sends committed entries as frames to a replicated set
of log nodes, one frame at a time, and no response depends on an entry above the end of the last stored frame. A failover inherits the
epoch from memory. A cold start seals the log nodes under a new epoch, and fences the group if its log lacks the newest frame.

## Options, and why they lost

- **Sending entries beside Raft.** On six emulated hard disks that gained nothing (PUT median 167 to 226 ms against 169 to 204). It would put the
  data nodes ahead of Raft after every power loss, so that a crash would look like a rollback.
- **An epoch in the witness.** It was meant to order the groups of one lineage. The index does that already: a response names only a stored entry, and a
  restored group continues after every stored entry. The witness keeps its encoding, which archives, mirrors and data disks store. It also gained a job:
  a witness proves that its entry is stored, so a follower answers a client's read of its own write without waiting for the leader's news.
- **Fencing a group at its first refused frame.** A deposed leader, an old disk or an abandoned restore could then stop a healthy group for good. A refused
  group now searches again, and fences itself only if its log lacks the end. The search reads before it seals, so a rolled-back member disturbs nobody.
- **Storing the last frame again from the own log.** A restored group has no such entries, and an erasure truncates them. The search copies the frame from a log node.
- **Waiting for the whole view in every read.** Without a write quorum the leader still marks nodes as down, so every read would stop. A member instead keeps the last
  change to each key, to the listings and to the map, in the table that quorum reads have anyway. A quorum read marks the few answers that are not stored, and stays one round trip.
- **Serving the last stored map.** A restarted member has none. The map is served unstored, with a mark that keeps later deltas off it. It cannot cause a wrong answer (I1, I7).
- **A second protocol for format 4.** The witness round is a delivery of the same sender to a set that is derived from the map. `witnesses.go` has all of it in 200 lines,
  in place of 714. It also covered format 5 while that had no log nodes, which acknowledged changes that no frame had ([log-nodes.md](log-nodes.md#changing-the-set)).

## Wrong guesses

The seeded test in `random_test.go` runs real cores in several groups at once. It and the cluster tests found these.

- **"A majority that remembers the epoch proves the leader's log."** Release 0.4.0 counted every member that *follows* the leader. With five voters, one old disk lets
  a leader overwrite an entry on such a member. Only voters count now. A cluster test then showed a member with one entry of a dead higher term that won
  an honest election, so the leader's log must also end in the newest confirmed term.
- **"Frames that my index proves to be old can be ignored."** Ignoring them let a lower frame of an abandoned history become the end (2 of 6,000 seeds). They now still outrank it.
- **"If no frame is found, begin at the present set."** The former set may not have stored the change. The log begins at the last entry that the index proves to be stored.
- **"The last frame is final once it is stored again."** If it changes the set, a silent one of the next nodes may hold a later frame, which fenced the restored group
  (1 of 6,000 seeds). The search now stores an empty frame on the next nodes too.
- **"The leader's own commands block no reader."** Its progress report was a change to every key, and is made exactly when nodes fail.
- **"A lost node can count as an acknowledgement."** That keeps the order of frames, but the simulation acknowledged a delete that no node held. Such a frame now only
  tells the remaining nodes of the change, and the new set stores the same entries before anyone sees them.
- **"A frame begins at a stored entry."** It does not after a gap, or while the log leaves lost nodes, and a cold start then showed unstored entries in the simulation. The header now names that entry.
- **"A listing can wait for the last change of any key."** One unstored write then stopped the listings of every bucket in a fault test. A member keeps the last 32,768 changed
  keys in a ring, and a listing waits only for those with its bucket and prefix.
- **"Heartbeats can wait for the log."** A new disk registers only after one reply, and the log needed that disk. It now gets a bare reply.

Of eight weakened variants, 300 seeds catch seven, in 4 to 280 seeds each. They miss a seal that waits only for the next nodes, which fails in about 0.06% of an abstract model's schedules.

## What cannot be fixed

All three limits have one proof. Let a group acknowledge with only the processes X, and later start from old metadata disks with only the processes Y. If no process of Y has
heard of those commits, its messages equal those after a power loss at the time of the old disks, with X dead. It must serve in both cases, or in neither.

**A rack and one more node.** A cold start with one of three racks down and one empty disk elsewhere must not let "two nodes in that rack, and that disk" be a write quorum.
So a set of nine or more nodes needs two nodes outside any one domain. Writes and cold starts then both tolerate a domain and a node. The price is that three nodes in two racks
no longer take writes there. With 1% of the disks dead and a zone down, 8% of the cold starts of 12 log nodes would otherwise need an operator, and now 0.3% do.

**A host that returns from a snapshot.** Hosts 1 and 2 acknowledge while host 3 is down. Then host 2 returns from a snapshot, with host 3 and without host 1. If host 3 was down from
the snapshot on, the two are exactly in their state of that moment, and the proof applies. If host 3 saw host 2 after the snapshot, that is evidence, and two records now keep it.
A follower stores what the leader says that the other members have acknowledged, so the old member loses its vote. Each frame header says how far each log node has synced,
so an old log node counts as silent.

**Leaving lost log nodes.** A change of the set needs a write quorum of the former one. If that is gone, the choice is between an outage without repair until an operator acts,
and a set Y that does not know of the change. A replaced file never answers again, so it is enough to tell the remaining nodes, unless it had given its promise to a second
group that runs at the same time. A dead node may return. The log leaves it [at once](bugs/lost-log-nodes-stop-changes.md) if every later search must hear of that. Otherwise it does so only after the repair delay, and only while the cluster has N other nodes, because the last copies
of blobs are then waiting for their repair. To mislead anyone, the metadata disks must return to before the change, and nothing but those dead nodes may run.

## What stayed of the fork rules

The plan was to delete most of `replica/fork.go`. The search for the last client write, the rules that compared two branches by it, and the resolution are gone: a member now
discards its branch if the other one's leader has stored an entry of its term. The comparison of histories had to stay, because Raft does not notice a fork below its commit index.
So did the fences, which a restore reads, and which are all that format 4 has.

## Measurements

`scripts/bench-hard-disks.sh --rate 300`, six emulated disks without `--log-dir`, 200 photos, 15 s, three runs each in turn with release 0.4.0. The machine was
heavily loaded by other work, so only large differences count.

| Variant | PUT p50, ms | PUT p99, ms | DELETE p50, ms | Disks busy |
|---|--:|--:|--:|--:|
| Release 0.4.0, all twelve runs | 156 to 172 | 219 to 303 | 27 to 41 | 72 to 75% |
| First version, six runs | 166 to 175 | 242 to 253 | 32 to 40 | 76 to 77% |
| Without the spare node | 170 to 190 | 244 to 324 | 40 to 50 | 71 to 73% |
| No separate sync of the witness on a log node | 163 to 178 | 246 to 253 | 34 to 39 | 74 to 78% |
| Also a delay for the leader's own entries, and hedges by latency (kept) | 170 to 182 | 255 to 287 | 33 to 42 | 74 to 76% |

Without the spare node the disks do less, and the tail is worse, so it stays. The last two steps lower the small writes of a disk from about 22 a second to 20, where release 0.4.0 has 18.5.
Neither shows in the latencies. A DELETE, which is only a commit, takes as long as before. A PUT is still about 10 ms slower, in the writes of its blobs, and the cause is not known.

`OBJECTS=300000 scripts/bench-metadata.sh --commits=-1 --lookups 0`, in memory and under the same load, gave 32,000, 43,000, 50,000 and 67,000 commits a second.
Release 0.4.0 gave 29,000, 42,000 and 46,000 in turn with it, and one of its runs failed. The difference is within the noise. No batch is decoded a second time any more.

## Rollbacks that go unnoticed

A rollback of metadata disks can go unnoticed in these cases, until a process that has seen a lost change returns and the group fences itself:

- The log nodes were rolled back too, and every node that knows better is down. So do not return a host to a snapshot while another host is down.
- The log had [moved off lost log nodes](../docs/metadata-group.md) after the repair delay, the metadata disks return to a time before that move, and the lost nodes answer
  before any node that has seen it. A restore can likewise end before the move, but only if every data node that was up afterwards is silent.
- An operator runs `member confirm`, or the cluster still has format 4.

Stop the former members before you run `restore --former-members-stopped`. If they keep running, they can answer reads from their old index until they reach a log node.
If they stay cut off for the repair delay together with N data nodes, they also accept writes, and the two groups diverge.

Beyond the limits of P1, the status stays true and every blob that has a copy is repaired. No needed copy is deleted, except after a
rollback that no process has noticed.
