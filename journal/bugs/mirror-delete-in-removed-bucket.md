# Deletes stayed pending after both sites had removed the bucket

**Found by** the independent test of recent fixes.

**How it showed.** The mirror did not become current after `aws s3 rb --force` at the destination and then at the source.

**Cause.** The worker took the missing bucket for an outage, and nothing creates a bucket that the source lacks.

**Fix.** A bucket that both sites lack is no outage. That alone left 20 needless rechecks, so a failed lookup of the bucket now leads to a lookup of the key before any write.

**Test.** `TestDeleteEndsIfBothSitesLackTheBucket`.
