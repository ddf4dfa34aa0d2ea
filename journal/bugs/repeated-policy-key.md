# A policy lost the restriction in a repeated key

**Found by** the independent test of access control. The test of public reports found the XML attribute.

**Symptom.** A bucket policy with two `StringEquals` blocks, or two `Statement` keys, was accepted. Anonymous clients then listed or read
what the first one excluded. A lifecycle rule with `<Filter Prefix="tmp/"/>` expired the whole bucket.

**Cause.** `encoding/json` keeps the last of two keys, and matches a struct's fields without regard to case, so `effect` and `Effect` collide too.
`encoding/xml` drops attributes that no field takes.

**Fix.** `jsondoc.Validate` refuses a repeated key at any depth, after case folding, in bucket policies and POST policies. A POST policy
may have no key besides `expiration` and `conditions`. `xmldoc.Parse` refuses attributes other than namespaces and a grantee's type, and
DeleteObjects and CompleteMultipartUpload refuse unknown elements below their root.

**Cost.** A stored policy with a repeated key can still be read, but grants nothing until it is replaced.

**Test.** `TestAPI/DocumentWithIgnoredRestrictionIsRefused` in `test/s3api`.
