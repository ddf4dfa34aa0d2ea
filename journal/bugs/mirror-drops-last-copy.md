# The mirror deleted the last copy of an object that the source had lost

**Found by** reading, in the independent test of the operator's tools.

## How it showed

`object drop-lost` removes the versions whose bytes are on no disk. The mirror sent that as an ordinary delete, to the one site that still had the object.

## Cause

The removal was a delete like a client's.

## Fix

From format 4 the index counts such removals, and each lookup carries the count. A mirror that sees it rise begins a hold before it acts on that lookup.

**Cost:** the mirror replaces and deletes nothing until `mirror accept`.

## Rejected

A mark in the log entry alone is missed after a gap in the log.

## Test

`TestDroppedObjectKeepsItsCopy` in `test/mirror`.

## After the first fix

The independent test of this fix found that nothing is counted while the cluster still has format 3. `object drop-lost` now refuses there if a mirror has reported.

**Open.** That refusal lasts until the upgrade is complete (`TestKnownBugDropLostIsRefusedAtFormat3WithAMirror` in `test/upgrade`). Format 3 has no field that
tells a mirror of a removal, and a mirror of release 0.3.0 would ignore one.

A build without the refusal was run against a cluster and a mirror of release 0.3.0. That mirror began no hold, and deleted 20 of 20 last copies within 5 s.
It reads only a key's current state, which is the same after a removal and after a client's delete of that version. No change to this release can therefore
make the removal safe beside such a mirror, and a report of format 3 does not name its mirror's release.
