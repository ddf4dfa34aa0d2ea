# A copy committed although a policy no longer allowed its source

**Found by** an independent test of the bucket policies, as two symptoms.

- A copy onto its own key that replaced the tags removed a concurrent takedown tag. Both requests got 200 and the photo stayed public, in about a quarter of 200 races.
- A large copy published a private object a second after a policy had denied its caller the source.

**Cause.** The index repeats a write's authorization at the commit, but only for the destination. The source was authorized once, on the tags and the policy of the first lookup.

**Fix.** If a policy depends on a version's tags, a copy within one key commits only while the source has those tags, as a change of tags does.
The command also names the source's bucket, whose policy version counts in its sum, and a new policy makes the gateway authorize the source again.
A second lookup just before the commit would have needed no new field, but leaves a window.

**Cost.** The fields need format 6. A copy gets 503 if the tags change meanwhile, or if any policy changes while one depends on tags. It gets 404 if its source's bucket is deleted meanwhile.

**Tests.** `TestCopyCommitsOnlyWhileItsSourceIsAllowed`, `TestCopyFailsOnceThePolicyOfItsSourceChanges` and `TestSelfCopyTakesTheTagsThatItsSourceHasAtCommit`.
