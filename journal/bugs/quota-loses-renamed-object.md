# A destination at its quota lost both names of a renamed photo

**Found by** an independent test of the clients and connectors.

**Symptom.** After a CopyObject and a DeleteObject, the destination had neither key. The status showed one failed change.

**Cause.** A quota answers 403, so the upload moved to the retries after four attempts. [The delete of a renamed object](renamed-object-loses-both-names.md) waited only for uploads among the changes.

**Fix.** A retry stores a digest of its object's size and ETag, and the queue has a row for each digest. A delete waits for a retry of another key with its copy's content, whatever the error and across a restart.
It does not wait for a key that the store cannot keep, and neither does a held delete that the operator has accepted.

**Cost.** While any key has failed, each delete needs a HEAD. A delete with the content of a failed upload counts as failed until that upload succeeds or its object is deleted. Its copy is private meanwhile.
[A later fix](rename-at-a-quota-never-converges.md) has two exceptions.

**Rejected.** Treating a quota as an overload, with which one bucket would occupy the workers of all others.

**Test.** `TestRenamedObjectKeepsANameAtAQuota`.
