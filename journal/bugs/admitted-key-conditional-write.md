# After `open --key`, the admitted key's conditional writes got 503

**Found by.** The independent test of clients and connectors. Release 0.3.0 did not have it.

**Symptom.** Between `open --key ID` and `open`, a PUT or a completion with `If-Match` or `If-None-Match` was told that the cluster is closed.

**Cause.** The [early check of the condition](impossible-condition-copied-back.md) makes a second lookup, which named no access key.

**Fix.** That lookup ignores the closure, because the request's first lookup has admitted it. No other query of a request's later steps asks for the bucket.

**Cost.** None.

**Test.** `TestRestoreDrillKeepsEditsAndRepublishesNothing` in test/salvage.
