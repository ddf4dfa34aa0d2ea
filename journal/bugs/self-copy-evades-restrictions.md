# A copy onto itself evaded a key's restrictions

**Found by** the independent test of access control.

**Symptom.** A key with only `--write` copied an object that a policy had published onto itself. That removed its tags and gave it a public ACL.

**Cause.** A copy drops the source's tags if the caller may not read them, and PutObjectAcl's check of the right to read was missing.
Both are right for another key, but a copy within one key changes an existing object.

**Fix.** `prepareSelfCopy` shares the check of PutObjectAcl, and the copy keeps the tags, which the caller still cannot read.

**Cost.** Such a key gets 403 for a copy onto itself with `public-read`.

**Test.** `TestAPI/SelfCopyKeepsRestrictionsOfKey` in `test/s3api`.
