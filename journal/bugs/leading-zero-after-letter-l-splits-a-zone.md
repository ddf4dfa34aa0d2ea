# `hel-1` and `hel-01` were two zones

**Found by** an independent test of operators' input.

**How it showed.** About half of the objects had two copies in that zone, and the status was `SAFE`. `ams-1` and `ams-01` counted as one zone.

**Cause.** The letter l became the digit 1 before the leading zeros were removed, so the zero no longer led its number.

**Fix.** The zeros are removed before that replacement too.

**Cost.** `rack-l01` now equals `rack-11`, and no longer `rack-101`. No rule can keep both equalities without merging racks 11 and 101. A cluster with both spellings of a zone moves copies after the upgrade.

**Test.** `TestSpellingsOfALabelAreEqual`.
