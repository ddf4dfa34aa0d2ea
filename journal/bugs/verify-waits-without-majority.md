# `member verify` never ended if all indexes differed

**Found by** the developers, while they tested divergence.

**How it showed.** The command printed "reading the index" and had not ended after 6 minutes.

**Cause.** It polled the leader for the result. Members whose checksums have no majority all stop answering, so the result never came.

**Fix.** It also asks each member directly, and fails as soon as one reports that no majority agrees.

**Test.** `TestVerifyFailsIfAllIndexesDiffer`.
