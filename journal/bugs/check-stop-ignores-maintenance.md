# `node check-stop` announced a repair that a maintenance postpones

**Found by** an independent test that followed the manual.

**How it showed.** It printed `Repair starts after 10s` for nodes with a maintenance of 4 h.

**Cause.** It printed the setting. That was also wrong for a node that had just returned, whose repair delay runs from its first failure.

**Fix.** The command and the status compute the time with one function. For several nodes the command prints the earliest.

**Cost.** None.

**Test.** `TestStopAssessmentHasTheTimeOfTheFirstRepair`.
