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
- **Keep the positions of a lost third zone.** Filling them from the other two zones lowers the quorum's domain to the rack. A frame could then
  be in one zone only, also for a while after the third has returned. With four zones, the positions move at once.
- **Spread comes before the SSD.** Otherwise one host with an SSD would supply all log nodes of its zone. The leader calls the fastest quorum,
  so one SSD in each domain is enough.
- **At most one change is unstored.** The command names the change that it replaces, and is proposed only when that is stored. The state then
  needs only two sets to tell the recipients of any frame.

## Retirement

Leaving the set is not enough to switch a node off, because the frames since the last segment may be on no other node that stays. A
retirement ends when a stored segment covers the change. That rule must not apply to a node that is down: retiring it is how an operator
lets a set without a quorum continue.

A former log node gets no more frames, and so never learns of the segment that covers its own. The heartbeat's reply tells it, as a position
and not as a flag, so that a delayed reply cannot erase the frames of a later membership.
