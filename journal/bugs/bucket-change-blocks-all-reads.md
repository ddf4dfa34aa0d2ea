# One unstored change of a bucket blocked every read

**Found by** an independent test of the core.

**How it showed.** A client sent CreateBucket for an existing bucket just as the log nodes lost their quorum. Every GET and LIST of every bucket then got 503 until the quorum returned.

**Cause.** A read waits for the last entry that can change its answer, and each command of a bucket or an access key counted as a change to every lookup.

**Fix.** Such a command names its record, and blocks only the reads that return that record. A command that the index has refused blocks nothing, which the member sees from the unchanged version of the configuration.
While a real change is unstored, the other reads carry `UnknownConfigVersion`, which validates no cache.

**Cost.** During that time a request needs up to four lookups in place of one. An unstored deletion of a bucket also blocks the answer that any bucket does not exist. Before format 6 only refused commands are exempt.

**Rejected.** Reporting the stored version would confirm a revoked key on a member that has not yet heard that the revocation is stored. Reporting the new version lets a gateway cache records under a number that a restore gives to other records.

**Tests.** `TestUnstoredRecordBlocksOnlyTheReadsThatReturnIt`, `TestRefusedCreationBlocksNoReadOfItsBucket`, `TestRecordOfAnUnknownConfigVersionIsNotCached` and `TestReadsContinueBesideAnUnstoredAccessKey`.
