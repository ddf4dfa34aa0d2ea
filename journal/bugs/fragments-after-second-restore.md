# A second restore made every later salvage of a fragment fail

**Found by.** The independent test of the recovery tools.

**Symptom.** Each run failed with 'salvage did not create the bucket "fragments-photos"'.

**Cause.** The second restore salvaged the first one's fragment as an object of that bucket, and the copy back created it as a client's bucket.

**Fix.** Salvage writes the copy of a fragment straight to its bucket of fragments.

**Cost.** None.

**Tests.** `TestSecondRestoreKeepsFragmentsInTheirBucket` in test/salvage.
