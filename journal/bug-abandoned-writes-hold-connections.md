# Abandoned writes behind nginx hold the gateway's connections (open)

**Found by** the independent test of the fixes.

**Symptom.** With `--max-connections=256`, 700 clients abandoned a DELETE during a pause of 2 s. GETs then got 503 for 6 s. Without a fault, 400 concurrent deleters got 503 for 26% of their requests.

**Cause.** A write waits up to 10 s for its confirmation. nginx closes the first connection whether or not it will confirm. While one waits, connections beyond the limit are refused instead of queued.

**Why it stays.** Without [their confirmation](bug-nginx-write-without-body.md), abandoned deletes removed later uploads, which is worse. No fix was built.

**Test.** `TestKnownBugAbandonedDeleteWaitsForItsConfirmation` is expected to fail.
