# A replaced disk lost its retirement

**Found by** the independent tests of the data plane and of the operator's work, by reading.

**Symptom.** A retiring node that started once without its mount, and then with it, was active again.

**Cause.** The state `replaced` overwrote `retiring`, and a returning disk always became active.

**Fix.** From format 4 on, the record keeps that it was retiring. Once its repair has ended and it leaves the map, its tombstone keeps that and the disk's ID.
The disk then joins under a new node ID, as retiring.

**Cost.** One field in the map, and a disk ID in the tombstone. To reuse such a disk without emptying it takes `node cancel-retirement`.

**Rejected.** Keeping its record would list every replaced disk for ever.

**Tests.** `TestRetirementContinuesAfterAStartWithoutTheDisk` and `TestReplacedDiskKeepsItsRetirementOnceItIsRepaired` in `internal/meta/controller`.
