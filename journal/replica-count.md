# Changing the replica count

## Problem

The count was fixed by `init`. A cluster that began with two replicas, or that wanted a fourth, had to be copied to a new one.
The count appears in about 140 lines, and the question was what each of them should use while the partitions differ.

## Options

| Option | Verdict |
|---|---|
| One number, changed at once in both directions | The simplest. After an increase every object has fewer than N copies for days, so P1 and P5 are false for old objects, the status reads `DEGRADED`, `check-stop` and `collection on` refuse, and real repairs queue behind the new copies. Writes would have to wait for their partition's new owner, or break P1 too |
| A current and a target count in each partition | A stored field and a fourth encoding of the partition record. The length of the owner list already says the same |
| **N and a target in the map's header (chosen)** | N is the lower of the old and the new count until the change ends. Every line that states a promise keeps reading N, and only the planner, the choice of log nodes and the guard on retirements read the target |

The one new invariant is that a partition has at least N owners. I1 already demanded an acknowledgement from every owner, and I3 and I5 a
confirmation from every owner, so they hold for any length of the list. The state machine raises N only on the evidence that it also uses for `SAFE`.

A reversal needs no code of its own: it is a decrease to N, or an increase from it. An election and a restore need none either, because
the header is part of the index and the plan is computed from the owners.

## What needed more

- **Writes with exactly N nodes.** During an increase from 3 to 4 on four nodes, every partition soon has all four as owners. One failure would then stop all
  writes, although P6 promises them on any three. A move may therefore have any length from N to the target. A substitution drops an owner
  for which there is no replacement, and the plan has as many owners as there are members.
- **The release of a surplus owner.** Former owners were released by a confirmation. After a decrease nobody had anything to confirm, so the move itself checks I3.
  That [kept corrupt copies](bugs/lower-replica-count-keeps-corrupt-copy.md), so the remaining owners now read theirs first.
- **The recovery log.** Its quorum follows the target, and N rises only after a segment covers the frames that the smaller quorum stored. The set of log nodes never
  shrank before, and a quorum of two among twelve would have made a cold start wait for eleven.
- **A stale count on the data node.** The check that discards unreadable pages compared a partition's copies with the count in the node's assignment, which is
  sent only when the node's duties change. It now uses the owners in the same linearizable view.

## Which owner leaves

The planner first removes an owner that has failed, that crowds a failure domain, or that has not copied the partition yet. Among the others it takes the one that must
give up the largest fraction of its undecided bytes, and it handles the largest partitions first.

`TestChangeOfTheReplicaCountCopiesOnlyTheNewReplicas`, in three zones, gives the copied bytes as a share of all bytes after the change:

| Nodes | 3 to 4 | 4 to 3 | 3 to 2 | 2 to 5 | 5 to 3 |
|--:|--:|--:|--:|--:|--:|
| The minimum | 25% | 0 | 0 | 60% | 0 |
| 15 | 25.00% | 0.00% | 0.00% | 60.00% | 0.00% |
| 300 | 25.00% | 0.03% | 0.00% | 60.00% | 0.01% |

## Checks

`TestReplicaChanges` of the simulation sets a random count every 1.5 s on average, under all random faults including the loss of the metadata group. Its oracle counts the copies on the
disks against the N of each log index. It finds both planted bugs: N that rises with unverified owners, and a surplus owner that is released without confirmations.

## A limit

The planner bounds the owners in one domain, and does not require every domain to have one. With four replicas in three zones, the bound is two. An increase keeps the old copies, so each object
stays in all three zones, but a later move may leave a partition in two. The loss of any one zone still leaves two copies.
