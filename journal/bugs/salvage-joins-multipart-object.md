# A restore changed the ETag, parts and checksum of a multipart object

**Found by** the developers, who documented it as a limit.

**How it showed.** A multipart upload that followed the backup returned as one part, with another ETag and a full-object checksum in place of a composite one.
`If-Match` with the stored ETag got 412, and `partNumber=2` an error.

**Cause.** Salvage wrote the joined parts as one PUT. The disks had the ETag, the parts and the checksum only in the client's own blobs: a salvaged copy,
a re-encryption and a copy onto itself did not record the parts.

**Fix.** The salvaged version gets all three from the descriptors. A request that stores a multipart object again records them too, four parts in each blob,
so 10,000 parts need no larger descriptor. If the client named the algorithm only at the completion, salvage reads the parts twice to compute their checksums.
The summary of a salvaged copy keeps the MD5 of the body, by which a later salvage matches the single-part copies of release 0.3.0.

**Limit.** If the only remaining blobs are a copy or re-encryption that release 0.3.0 wrote, no disk has the parts, and the object returns as one part (`TestKnownBugMultipartObjectThatFormat3RewroteReturnsAsOnePart`).
The [version ID](salvage-changes-version-ids.md) still changes.

**Test.** `TestRestoreKeepsTheETagPartsAndChecksumOfAMultipartObject` in `test/salvage`, for each of the four kinds of blobs.
