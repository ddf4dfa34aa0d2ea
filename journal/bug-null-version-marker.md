# `version-id-marker=null` can repeat versions (open)

**Found by** reading, in the independent test of the metadata group.

**How it shows.** A client continues a listing after the null version, which has been deleted or replaced meanwhile. The page repeats newer versions of that key.
A client that follows `NextVersionIdMarker` is not affected, because that marker is never `null`.

**Cause.** Every other version ID is a position in the key's history. `null` names a position only while its version exists.

**Why it is open.** Three changes were judged on paper. Continuing at the next key would omit the older versions. A refusal would break a program that deletes
each page before it lists the next, and would miss a replaced null version. A stored position cannot tell which of several null versions the client has seen.

**Test.** `TestKnownBugNullVersionMarkerRepeatsVersionsAfterItsDelete` in `test/s3api`.
