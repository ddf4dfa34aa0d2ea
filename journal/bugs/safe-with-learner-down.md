# The status was `SAFE` while a metadata node was down

**Found by** the independent test of the operator's work.

**Symptom.** A member crashed while it was a learner after the replacement of its disk. The status was `SAFE`, and the restart of another member stopped all requests.

**Cause.** The summary compared the live voters with the voters, and so left learners out.

**Fix.** `SAFE` needs every member to be a live voter.

**Cost.** The status is also `DEGRADED` while an added member catches up.

**Test.** `TestLearnerMakesTheStatusDegraded` in `internal/meta/controller`.
