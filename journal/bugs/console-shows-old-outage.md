# A hung console showed an old outage, with a new time

**Found by** an independent test of the console.

**How it showed.** A page that showed an outage kept it for 16 s after the console had hung. The time after `Updated` advanced while the console was dead.

**Cause.** Only a status from a leader expired, because a report of an outage took over 4 s. The function that drew "unknown" also set the time.

**Fix.** Every status expires after 3 s, and a leader's is counted from the start of its request. The console waits 1.5 s for a majority, so that reports of an
outage follow each other in time. Only a status sets the time.

**Cost.** A link on which a status takes 3 s shows none.

**Test.** `TestHungConsoleShowsNeitherAnOldOutageNorANewTime`.

**After the first fix.** The independent test of this fix found that the page alternated with `UNKNOWN` while two members hung, because probing them in turn took longer than a report lives.
The probes are now concurrent, and the console waits 2 s in all (`TestOutageReportOfHungMembersArrivesWithinItsLifetime`).
