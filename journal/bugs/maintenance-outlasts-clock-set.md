# A maintenance lasted a year after `clock set`

**Found by** an independent test of the reports on the release.

**Symptom.** A maintenance of 10 s was declared while all clocks were a year fast. After their correction and `clock set`, the stopped node's repair was a year away.

**Cause.** `clock set` moved the recorded times back, but not the end of a maintenance. The controller also compared that end, which is a cluster time, with the members' clocks.

**Fix.** From format 6, `clock set` keeps the remaining time of each maintenance. The controller compares with the cluster time, so the duration is right before the command too.

**Cost.** None.

**Test.** `TestClockSetKeepsTheRemainingTimeOfAMaintenance`.
