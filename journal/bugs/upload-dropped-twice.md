# An upload that was dropped twice in one restore was salvaged only once

**Found by.** The developer of the fix for dropped uploads of the new lineage, by reading.

**Symptom.** An object was dropped with `--force`, returned with its disk, and its copy was dropped again. The second salvage skipped it.

**Cause.** The receipt of a dropped upload named only the lineage.

**Fix.** The receipt of a dropped copy also names that copy.

**Cost.** None.

**Tests.** `TestObjectThatIsDroppedTwiceReturnsTwice` in test/salvage.
