# copy-back --keys replaced a version with an older one

**Found by.** The independent test of the recovery tools.

**Symptom.** A disk had been down during overwrites. Its blobs were salvaged as `older`, and the operator passed the application's keys, as advised.
11 to 18 of 20 keys got their overwritten content.

**Cause.** A listed key overrode every check but `changed`. The list says that a key should exist, and nothing about its content.

**Fix.** It overrides `public` and `absent`, and returns a dropped version that is the key's newest. Only a key that would otherwise not exist gets an
`older` upload, and only its last.

**Cost.** An acknowledged edit that was in flight during the backup, and stays as `older`, must be copied with an S3 client.

**Tests.** The cases with a confirmed key in `TestPlanCopies` in internal/ops/salvage.
