# After a raised date, the hold for a restored destination revived a deleted object

**Found by** a search for other readers of [raised dates](raised-date-misleads-undo-and-salvage.md), and shown on real processes.

**How it showed.** A gateway that was 10 minutes fast wrote a key, and another overwrote it. The photo was deleted after a fail-over. The mirror uploaded it again, and `held.jsonl` was empty.

**Cause.** The hold lets objects pass that are newer than itself, and compared the raised date.

**Fix.** It compares the time of the write. The mirror's other comparisons keep the date: there a later one only causes a download or an upload.

**Limit.** The fast gateway's own write, and a version that its removal promotes, still count as newer than they are. Until that date has passed, a hold that begins
uploads such an object unlisted. This is **open**, and no fix was built: `TestKnownBugRestoredDestinationReceivesAFastGatewaysOldObject`.

**Test.** `TestRestoredDestinationReceivesNoOldObjectWithARaisedDate`.
