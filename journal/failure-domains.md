# Failure domains as one path

## Problem

There were no zones. With 12 labelled racks, the loss of four left 33 of 2,000 objects unreadable. Racks and hosts were hard-coded
in the evidence, the planner, the choice of substitutes and the status, so a third level would have been written four times.

## Design

Each node has a path of four numbers: zone, rack, host and node. Every user loops over the levels. The planner limits the owners of
a partition in one domain of each level, and the evidence counts the domains of the verified copies. Neither assumes that the limit
is 1, so the same model can hold another replica count, or the slots of a stripe.

The path is derived from the stored labels and never stored itself. No replicated rule reads it. That lets the comparison of labels
change, and corrects the clusters that already have wrong labels.

## Gaining zones

The hard case is a cluster in which only some nodes have a zone.

| Option | Why not |
|---|---|
| The nodes without a zone form one zone | The first labelled node is a second zone, and receives a copy of everything |
| Zones count once most nodes have one | At that moment a zone may be half labelled, and its nodes receive twice their share |
| Zones count while every node has one | One new node without the flag would end them, and merge the racks whose names repeat |
| The same, and such a node is refused | A data node must be able to join with only its directory, the addresses and the secret |
| **The same, and such a node joins without a share (chosen)** | |

An operator who had used racks as zones changes `--rack` in the same restart. The new rack names repeat in each zone, so until the last
restart they would have merged, and copies would have left their zones. A node therefore keeps its former rack for placement until zones are in effect.

With 21 racks in three zones, 3,000 nodes move 27.36% of their bytes. That equals the share of the copies that had no zone of their own.

A zone that a process states before format 5 is not stored. The leader registers it again after the upgrade, without a new incarnation.

## What the planner got wrong at 3,000 nodes

The figures are from one run each, with 65,536 partitions, on a loaded machine.

| Case | Before | Change | After |
|---|---|---|---|
| Zones of 2:1, all plans of one test | 200 s | Vacancies move to the zone that lacks them before any chain is searched, and a search tries each rack once | 7 s |
| A zone returns when half of its repairs have started | 16,216 vnodes went to other nodes than before | A conflict removes the unfinished copy, and a vacancy goes to a former owner | 0 |
| Zones of 3:1:1:1, 750 nodes, growth by 10% | A node stayed 2.2% below its share | Moves within a zone are tried first, and moves between zones separately | Below 2% |

In the first case the large zone needs two owners in every partition, and random filling gives it fewer. Each missing vnode then cost one search over all members.

In the third case we first blamed only the vnodes that had left the large zone, and kept moves within their zone. That gave 2.1%. The search for a donor also
ended after 32 members of the same zone that could not help, before it reached another zone.

## Repair of a lost zone

Three zones that are over two thirds full cannot hold a lost zone's copies. The repair would fill every disk, and stop all uploads for the sake of a
third copy. Not repairing a zone at all, as Ceph does by default for a rack, would leave two copies for days even with room to spare. So the repair runs, and leaves a
tenth of each disk free unless a partition has one copy left.

## Maintenance

A maintenance only keeps a node from becoming dead. When a partition is down to one copy, the leader declares one of its absent nodes dead, if possible one
that is not in maintenance. Declaring the node in maintenance dead was the first idea: one failed disk shares partitions with 65 disks of the stopped zone, and all 65 would have been copied.

## Conflicting and similar labels

Rack names may repeat in different zones, but each machine needs a host name that is unique in the cluster. Nodes with the same
host name count as one machine. If they differ in their zone or rack, the status warns, and placement uses the labels that most of them have.

Such labels can also mean separate machines with one name, and the leader cannot tell. It assumes so if most names repeat like that, or if a zone or rack
that the N copies need would disappear, unless just one disk differs from two or more. Placement then follows the zones and racks, so one host name can hold
two copies, and the status stays `DEGRADED` until you correct the labels.

Labels that look alike count as one domain, and the status names them. The comparison ignores case, accents, whitespace, punctuation,
leading zeros and invisible characters, so `rack-1`, `Rack 01` and `rack-l` are the same rack. `r1-11` and `r11-1` are different.
Any other mistyped label makes a domain of its own. The status names a zone of one host if another zone has three or more.

## Placement after growth, with zones

These are the planner's results when 3,000 equal nodes with 65,536 partitions grow by 10%. The new nodes' share is 9.1%.

| Sizes of the zones | Bytes moved | Largest deviation from a share |
|---|--:|--:|
| 1:1:1 | 9.3% | 0.9% |
| 1:1 | 9.3% | 0.9% |
| 3:1 | 9.1% | 1.5% |
| 2:2:1 | 9.3% | 1.2% |
| 1:1:1:1:1 | 9.3% | 0.9% |
| 3:1:1:1 | 9.3% | 1.7% |

`go test ./internal/meta/planner -run Zone -v -zone-nodes 3000` prints them.

## Further cases and limits

- With two zones, the newest entries of the recovery log may all be in the lost zone, and the log needs a few seconds to move. If a second metadata node restarts before that, requests wait for the lost zone.
- Labels that look alike, such as `rack-1` and `Rack 01`, count as one domain.
