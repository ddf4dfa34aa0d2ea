# After a correction of the mirror's fast clock, the lag read 0 s and `check-erased` passed

**Found by** the independent test of the clients and connectors.

**How it showed.** The clock was 10 minutes fast, and was corrected during an outage of the destination. The status showed `0s behind, 21 pending changes`.

**Cause.** The source subtracted the lead of the present report from times that the mirror had read earlier.

**Fix.** The answer to each report carries the source's clock, which the mirror advances by its monotonic clock. Progress is dated by the earlier of the two clocks.

**Cost.** `UpdateMirror` has a new field and a result in format 4. Before that format, the mirror has only its own clock.

**Test.** `TestProgressDoesNotExceedTheSourceClock` and `TestMirrorReportReturnsTheSourceClock`.
