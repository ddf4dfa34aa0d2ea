# A refused lineage check permitted writes

**Found by** the independent test of the clients and connectors, from the code.

**How it showed.** With a mock destination that answered HeadBucket with 429, 403 or 404, the mirror overwrote an object, so it would have missed a restore.

**Cause.** `checkLineage` took every refusal for success.

**Fix.** Once a destination has sent a lineage, no write follows a failed check.

**Test.** `TestRefusedLineageCheckPermitsNoWrite`.
