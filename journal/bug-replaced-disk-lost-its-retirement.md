# A replaced disk lost its retirement

**Found by** the independent tests of the data plane and of the operator's work, by reading.

**Symptom.** A retiring node that started once without its mount, and then with it, was active again.

**Cause.** The state `replaced` overwrote `retiring`, and a returning disk always became active.

**Fix.** From format 4 on, the record keeps that it was retiring. A disk that has been repaired and has left the map meanwhile still joins as a new node.

**Cost.** One field in the map.

**Open.** Keeping its record would list every replaced disk for ever. The disk itself would have to remember the retirement, and name it in its registration.

**Tests.** `TestRetirementContinuesAfterAStartWithoutTheDisk` and `TestKnownBugReplacedDiskLosesItsRetirementOnceItIsRepaired` in `internal/meta/controller`.
