# A key that may not delete destroyed objects by overwriting them

**Found by** the developers of the restriction, and reproduced by the independent test of the known bugs.

**Symptom.** A `--deny-deletes` key replaced an object of an unversioned bucket with an empty one.

**Cause.** Only `--deny-destroy` set `Condition.IfReversible`.

**Fix.** `--deny-deletes` sets it too, for a PUT, a form, a copy and a completion. Tags that come with an upload stay allowed: they belong to the
version that the key itself writes.

**Cost.** Without versioning, such a key gets 403 for an overwrite, including the repetition of a PUT that was applied although its response was lost.
An application that overwrites needs versioning or an unrestricted key.

**Test.** `TestAPI/KeyWithoutDeletesDestroysNothingByOverwriting` in `test/s3api`.
