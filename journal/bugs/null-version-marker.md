# `version-id-marker=null` repeated versions

**Found by** reading, in the independent test of the metadata group.

**How it showed.** A client continues a listing after the null version, which has been deleted or replaced meanwhile. The page repeats newer versions of that key.
A client that follows `NextVersionIdMarker` is not affected, because that marker is never `null`.

**Cause.** Every other version ID is a position in the key's history. `null` names a position only while its version exists.

**Fix.** If the key has versions but no null version, the request gets `400 InvalidArgument`, which names `NextVersionIdMarker`. If the key has no version left,
the position does not matter, and the listing continues at the next key.

After a replacement, the client that listed the old null version and the one that listed the new one send the same request, and need different pages. From format 4 the index records
that a key has lost a null version that was not its newest version. The request then gets the same error if its page would continue within that key.

**Cost.** A client that builds its own marker gets an error instead of duplicates, and after such a replacement also if it has listed the new null version.
Keys share 262,144 records, which never expire, so the error can reach another key whose null version has older versions.

**Alternatives.** Continuing at the next key would omit the older versions. A record for each key would keep the names of deleted keys.

**Tests.** `null_marker_test.go` in `test/s3api`.
