# A mirror's retry did not always supersede its unanswered write

**Found by** a review of the mirror's attempt numbers.

**Symptom.** A write without an answer could arrive after the key's next write, and revert the copy until its recheck. That needed two such writes within 50 ms, or on both sides of the wrap of their numbers, every 55 minutes.

**Cause.** The number comes from the clock in steps of 50 ms, and has 16 bits. The destination refused only a lower number.

**Fix.** After a write without an answer, the key's worker waits for one step. The numbers wrap only between two seconds, and for an ID that its client reuses,
the index refuses every attempt that is dated before a recorded retry.

**Cost.** Each unanswered write takes 50 ms longer. The order across a wrap needs format 6 at the destination.

**Rejected.** A counter for each key, which must be durable before each write, and still wraps during a long outage.

**Tests.** `TestWriteAfterAnUnansweredOneHasAHigherNumberOrALaterDate`, and a case in the table of `apply_attempts_test.go`.
