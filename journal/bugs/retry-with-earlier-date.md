# A retry with an earlier date did not refuse its first attempt

**Found by** an independent test of the assumptions about SDKs.

**Symptom.** A proxy held the first attempt of a Go client whose clock was 5 s slow. After the retry and a delete, it revived the object.

**Cause.** A retry refused only the attempts that were signed no later, because a mirror has one invocation ID for all writes of a key.
The Go SDK corrects its dates by the last response, and drops that correction after an attempt without one.

**Fix.** From format 6, the command carries `UniqueCall`, whose retries are recorded with the highest date. Only a mirror's ID, which is 32 hexadecimal digits
where an SDK sends a UUID, is still compared by date. `Attempt.Call` is looked up too, for the mirror and for the retries from before the upgrade.

**Cost.** 12 bytes in the log for each write of an SDK, one more lookup in memory, and no further row. A client that reuses a UUID for the same key after a retry gets 503 for up to an hour.

**Test.** `TestLateWriteMatrix`, and `TestRetryOfFormat5RefusesAnAttemptOfFormat6`.
