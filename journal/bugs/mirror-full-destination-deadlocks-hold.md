# A full destination deadlocked a hold

**Found by** the independent test of recent fixes.

**How it showed.** Two minutes after `mirror accept`, all 80 obsolete objects remained.

**Cause.** The scan's uploads waited for space, the hold for the scan, and the deletes that free the space for the hold.

**Fix.** After an acceptance, such an upload moves to the retries. Its key has been compared, so it needs no line in `held.jsonl`.

**Test.** `TestFullDestinationDoesNotProlongAnAcceptedHold`.
