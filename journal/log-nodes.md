# Choosing the log nodes

## Problem

A change needs a write quorum of the log nodes, and a cold start needs so many that the silent ones contain none. The set itself changes
only by an entry that the former set stores. A set that is changed too late loses its quorum for good, and one that is changed too eagerly
costs a segment each time and can end up weaker.

## Rules, and what was wrong with the alternatives

- **Exchange a member only for a strictly better node.** The first draft built the best set from nothing, with members winning ties. Its
  result depended on the order of the picks, so nothing proved that a second run would agree. Single exchanges that lower a sum of ranks
  end by construction. A seeded test checks that the choice settles. It takes 2.9 ms among 3,000 nodes, about once a second.
- **Replace a node at once when it is down, and delay its return.** A delay before the replacement would only widen the window in which
  further failures take the quorum. A node that was down or slow ranks lower for a minute, so one that fails every few seconds causes one change.
- **Do not shrink the set for a node that may return.** With six nodes, any three take a write. If three that are down were dropped, the
  cluster would stop when they returned and the others failed, although three nodes ran. They leave when the repair delay has passed,
  because three silent nodes also block a cold start.
- **Fill a small set with nodes that work but still count as dead.** A fault test had six running nodes, of which one retired and one had flapped. The set shrank to four, and two hung SSDs then refused
  writes for 11 s. Such nodes now fill the set up to 2N-1. Retiring ones still fill it only up to N, because a log node cannot finish its retirement.
- **Keep the positions of a lost third zone.** Filling them from the other two zones lowers the quorum's domain to the rack. A frame could then
  be in one zone only, also for a while after the third has returned. With four zones, the positions move at once.
- **Spread comes before the SSD.** Otherwise one host with an SSD would supply all log nodes of its zone. The leader calls the fastest quorum,
  so one SSD in each domain is enough.
- **Leave a lost one of two zones at once.** Each of two zones is a write quorum by itself, so a cold start needed both, and the restart of a second
  member stopped the cluster until the repair delay had passed. No rule of the seal can fix that: the restarted member may have been rolled back past a term
  in which it and the lost zone acknowledged alone. Moving the set records in the surviving zone that no such term exists. The price is the one of the rule
  against shrinking: if the second zone fails before the first has returned, the first cannot take over. Zones of 12 nodes or more paid it already, and even for a minute
  after the return, because the returned nodes were doubtful. They now get their positions back at once.

## Changing the set

The first design allowed one unstored change, and cleared the sets at `member confirm`. It failed in three ways, and two patches that demanded fresher
heartbeats only narrowed the first.

1. A set that lost its quorum before it had stored its own entry could not be followed by another, even if its disks were replaced.
2. A first set began with a search, which needs a *seal* quorum. With one replica on two nodes, either node is a write quorum and only both are a seal quorum.
   CI killed one of them just after the choice, and every change was refused. The first guess was that this was case 1, but the leader's log had no "began an epoch".
3. Without a set, commits were acknowledged by witnesses. That was meant for format 4, but also held after `member confirm`, in a new cluster and after
   `restore --accept-loss`. The PUT of that test was acknowledged so, and no frame had it or even its lineage.

| Option | Result |
|---|---|
| Keep the former set in force until the new one has stored a frame | The switch then depends on a fact that is in no Raft entry, so a failover must learn it by a seal, or through a second entry. It also only moves the moment after which the new set counts by one round trip |
| Let the new nodes sync a promise before they are proposed | The same, with the deadlock of case 1 left for the moment after it |
| Restart the log on another set under a new epoch | A search that begins on the skipped set never learns of the move, and the entries between the sets are in no frame |
| **List every set that may still get a frame** | Chosen. A set that has stored nothing is left like any other: its remaining nodes are told, and the next set repeats the entries |

No protocol can keep nodes from failing just after they were chosen. What the list gives is that such a failure has the same remedies as one a second later.
The controller replaces an unstored set only once that has no working quorum, which keeps the list short and is not needed for safety.

`member confirm` now only records its index, and the earlier sets count as lost once another follows. The epoch and the frames continue, so there is no gap, and a
cold start after the confirmation needs no second one. It still compares its log with the frames on the nodes that answer.

The command that names the first set carries an epoch above the promises that the heartbeats report. A confirmed leader uses it without a seal, exactly like an
inherited one, since every search seals above it. Drawing it in the leader's memory would not do: a leader that was cut off could draw it after a rival's seal.
If a node reports a frame of the same lineage, the group was rolled back to before its first set, and it searches as before.

Two of 5,000 seeds then stopped on the frame that ends at the earliest listed set. The search awaited that frame's nodes, which were lost and no longer
listed, once after a confirmation and once in a running group. The index proves that entry to be stored, so the frame is now obsolete like all before it.

A wrong guess: a frame that skips an intermediate set was planted as a bug, and 2,000 seeds found no loss by it. Forgetting the unstored set is caught.

## Retirement

Leaving the set is not enough to switch a node off, because the frames since the last segment may be on no other node that stays. A
retirement ends when a stored segment covers the change. That rule must not apply to a node that is down: retiring it is how an operator
lets a set without a quorum continue.

A former log node gets no more frames, and so never learns of the segment that covers its own. The heartbeat's reply tells it, as a position
and not as a flag, so that a delayed reply cannot erase the frames of a later membership.

## The quorums with three replicas

| Log nodes | A change needs | A cold start tolerates |
|---|---|---|
| Nine or more, evenly in three domains, or seven or more, evenly in four or more | Three nodes in three domains, or four in two | Any two nodes, or one domain and one node |
| Any other four or more | Three nodes in two domains | Any two nodes, or one domain |
| Three | Two nodes | One node |
| Two | Both | One node, for reads |
| One | That node | Nothing |

A domain is a zone, a rack or a host, whichever is the widest of which the log nodes have three, or else a node. A cluster in two racks therefore waits for both at a cold start.
