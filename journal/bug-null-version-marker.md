# `version-id-marker=null` repeated versions

**Found by** reading, in the independent test of the metadata group.

**How it showed.** A client continues a listing after the null version, which has been deleted or replaced meanwhile. The page repeats newer versions of that key.
A client that follows `NextVersionIdMarker` is not affected, because that marker is never `null`.

**Cause.** Every other version ID is a position in the key's history. `null` names a position only while its version exists.

**Fix.** If the key has versions but no null version, the request gets `400 InvalidArgument`, which names `NextVersionIdMarker`. If the key has no version left,
the position does not matter, and the listing continues at the next key.

**Cost.** A client that builds its own marker, and deletes the null version but not all others of that key, gets an error instead of duplicates.

**Alternatives.** Continuing at the next key would omit the older versions. A stored position cannot tell which of several null versions the client has seen.
For the same reason, the marker names the new null version after a replacement, and the page then has the versions that follow it, which the client may have seen.
The request equals that of a client that has just listed the new one, and no other answer is right for that client.

**Test.** `TestNullVersionMarkerRepeatsNoVersionAfterItsDelete` in `test/s3api`, and `TestKnownBugNullVersionMarkerRepeatsVersionsAfterItsReplacement`.
