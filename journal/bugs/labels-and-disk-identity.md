# Labels and disk identities

## Spellings of one rack counted as several

**Symptom.** Three hosts had the racks `rack-1`, `rack-1 ` and `rack-1\r`. That rack held all copies of some objects, and the status was `SAFE`.

**Cause.** Labels were compared as bytes.

**Fix.** They are compared after folding case, accents, whitespace, punctuation, invisible characters and look-alikes, and the status names labels that were merged.
Merging two real racks only makes placement stricter, so the folding errs on that side. It keeps `i` apart from `l`, because rows are often lettered.

**Rejected.** Trimming or refusing a label at the start does not correct the stored ones, and cannot see that `Rack-1` repeats another node's label.

**Tests.** `TestSpellingsOfALabelAreEqual` in `internal/cluster/ring`, and `TestSpellingsOfOneRackHoldOneCopy` in `internal/meta/controller`.

## Exchanged mount points discarded intact copies

**Symptom.** The disks of each host returned at each other's mount points, and 18 to 46% of the bytes were copied again.

**Cause.** A disk that took another's name marked that one as replaced, which starts its repair.

**Fix.** From format 5, a known disk that had another name only renames the other, which keeps its repair delay. With background work paused, the status then still stayed `DEGRADED`.
Substitutes in empty partitions are confirmed at once, and only a rebalancing replaced them. Such a move copies nothing, so it no longer waits.

**Tests.** `TestDisksThatReturnAtOtherMountPointsCopyNothing` and `TestEmptyPartitionsReturnToAZoneWhileBackgroundWorkIsPaused` in `internal/meta/controller`.

## A refused node was invisible

**Symptom.** A clone of a disk took over during the original's restart. The original was then refused, and the status showed nothing.

**Cause.** The status listed only the nodes of the map.

**Fix.** The leader records every heartbeat that it refuses, whatever the reason, and reports a refusal that outlasts the failure detection.

**Test.** `TestRefusedNodeIsInTheStatusWhileItRuns` in `internal/meta/controller`.

## The status promised the loss of a zone on labels that proved nothing

**Symptom.** `Can lose` named a zone while no gateway had one, and while two of three metadata nodes stated the same host and different zones.
A host with a mistyped zone became a fourth zone under `SAFE`, without a warning. `rack-01` and `rack-1` were two racks.

**Cause.** A missing or contradictory label was read in the cluster's favour.

**Fix.** A gateway without a zone counts as lost, like a metadata node. A host in two domains withdraws the promise for that level. The status names
a zone of one host beside larger ones, and labels are compared without leading zeros.

**Limit.** A zone that is mistyped on several hosts, or on a metadata node or gateway with a host of its own, looks like a real one.

**Tests.** `TestStatusSaysWhichLossesAreTolerated` and `TestStatusNamesAMistypedZone` in `internal/meta/controller`.

## One mislabelled disk put two copies on its host

**Symptom.** With three hosts in three zones, one disk with another zone left 51 of 256 partitions with two copies on its host.

**Cause.** A host took the labels of its first node. If that was the wrong one, a zone disappeared, which the planner read as separate machines with one name.

**Fix.** A host takes the labels of most of its nodes, and a single node that differs from two or more makes no zone or rack. A tie stays ambiguous, and is a limit.

**Test.** `TestHostWithOneMislabelledDiskHoldsOneCopy` in `internal/meta/controller`.

## A renamed rack took effect before its zone

**Symptom.** Nodes got `--zone` and a new `--rack` in the restart that upgraded them. Copies moved until 13 of 30 objects were in two zones, under `SAFE`.

**Cause.** Before format 5 the leader removed the zone from a registration, and kept the rack that belongs to it.

**Fix.** It proposes the former rack, and registers both labels when the format rises. The state machine of format 4 is unchanged. A leader of 0.4.0 still
applies the rack, so the manual upgrades the metadata nodes first.

**Test.** `TestRackThatIsRenamedBeforeFormat5TakesEffectWithTheZones` in `internal/meta/controller`.
