# Operations ignored conditions, ranges and checksums

**Found by** the independent tests of real clients, of access control, of the S3 API, and of public reports about other stores.

**Symptoms.** Each of these requests succeeded:

| Request | Result |
|---|---|
| PUT with `Content-Range`, from `curl --continue-at` | The fragment replaced the object |
| POST form with `If-None-Match: *`, as a field or a header | The object was overwritten |
| DELETE with a stale `If-Match` in its query | The newer object was deleted |
| DeleteObjects, PutObjectTagging or PutObjectAcl with a false `If-Match` | The change was made |
| CopyObject with `x-amz-copy-source-range` | The whole source was copied |
| PUT with only `x-amz-checksum-algorithm` | No checksum was stored |
| GET with `If-Unmodified-Since` and a day of one digit or `+0000` | The date did not parse, and was ignored |
| POST form with two files | Only the first was stored |

**Cause.** Each handler read the headers that it knew, and a list named those to refuse. Whatever was in neither was accepted.

**Fix.** The default is reversed. `classifyConstraint` recognizes conditions, ranges and checksums, including unknown `If-*` names and other
stores' conditions. Each route declares which it applies, and the rest get 501 before the handler runs. Query parameters and form fields
pass the same check, as do the fields after a form's file. Forms and deletes now apply their conditions.

**What is not refused.** The first version also refused `?digest=...` on a download, which applications add to bypass caches, and a `Digest`
header on a read. Reads other than downloads accept `Range` and the two cache conditions, because the whole response satisfies them.
A correct digest of an empty body is accepted on any request.

**Cost.** A request that relied on an ignored header gets 501, such as a copy or a CreateMultipartUpload with the object's `Content-MD5`.

**Tests.** In `test/s3api`: `TestAPI/MutationAppliesOrRefusesEachConstraint`, `FormAppliesOrRefusesEachConstraint`,
`ConstraintsInQueryOfReadAndDelete`, `DateConditionInMailFormatIsApplied`, `FormWithSecondFileIsRefused` and `RequestedChecksumIsStored`.
