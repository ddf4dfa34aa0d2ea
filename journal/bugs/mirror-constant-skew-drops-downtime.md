# A constant skew lengthened `--delete-delay` at each restart

**Found by** the independent test of recent fixes.

**How it showed.** The source was 10 s ahead, and four stops of 8 s did not count towards the delay.

**Cause.** A start subtracted the later clock at the stop from the earlier clock at the start.

**Fix.** Each clock is compared with its own stored reading, and the lesser advance counts. The queue has one more field.

**Test.** `TestDowntimeIsTheLesserAdvanceOfTheTwoClocks`.
