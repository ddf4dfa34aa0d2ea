# The S3 subset, and refusing the rest

## Problem

Applications must move in unchanged, yet a request that is half understood is worse than one that is refused:
`PUT ?retention` can overwrite an object, and an ignored lifecycle predicate or policy condition deletes or
publishes more than its author meant.

## Choices

These were decided by reasoning, and checked with the tests below.

- **Routing by allow list.** A list of known unsupported subresources goes stale whenever S3 adds one. Each
  operation instead names its parameters, and any other gets 501. Downloads are the exception, because pages
  append `?v=2` to image URLs. Lifecycle, CORS and policy documents refuse unknown elements in the same way.
- **One account.** Rights belong to access keys, and ACLs and policies express only public reads. Anonymous
  writes would have made up to 22 more cases of ceph/s3-tests reachable; they were left out as unsafe.
- **XML is parsed by encoding/xml and written by a small builder.** The library replaces control characters
  with U+FFFD, so a listing would name a key that does not exist.
- **Parsed policies are cached by the bucket record's pointer.** The first version was a direct-mapped array of
  1,024 entries. Bucket IDs come from the counter that also numbers versions, so they are scattered, and two
  busy buckets in one slot would be parsed on every request. Entries now live as long as their record.
- **Request documents are charged as they arrive.** The first version reserved the declared length from a
  64 MiB limit, so 16 clients that declared 4 MiB and sent a byte a minute could block every other document.

## Results

| Run of ceph/s3-tests, 447 cases | Passed |
|---|--:|
| First run, 6 workers | 328 |
| With `x-amz-expiration`, the `-N` suffix in GetObjectAttributes, the public grant listed first, and `Access-Control-Request-Method` honoured outside a preflight; one worker | 342 |

One of the 14 was a ListBuckets case that cannot pass beside other workers. `docs/s3-compatibility.md` gives the
cause of each remaining failure. Ten cases expect a second user to be denied, and fail because one key plays both.
Eight of them were run again with a second key that had no right on the bucket: six passed, and the other two got 403
on CreateBucket, where they expect 409 or success.

Each of the 10 fuzz targets ran for 20 s, with 21,000 to 231,000 inputs, and found no failing input. That is a
shallow search. One run ended with the fuzz engine's "context deadline exceeded" and no input; that target then
passed 300,000 inputs.

`test/s3api` failed once under the race detector, at a load average above 100 on 32 cores, and its output was
not kept. Six further runs with the detector passed, one of them with 32 tests at once on 2 cores. The cause is unknown.

## Requests with two readings

Some requests did more than their sender meant. Most had one of three causes.

- **encoding/xml drops what does not fit.** The reported case was a lifecycle rule without a filter. The same parser also read
  `<Filter>tmp/</Filter>` as an empty filter, and kept the last of two `<Prefix>` or `<ETag>` elements. Checking each struct by hand would
  miss the next one, so `xmldoc.Parse` derives a schema from the Go type. Stored CORS documents are loaded without it, since an older
  release accepted them. The decoder also builds all attributes of a tag before any limit sees the token: 16 bodies of 4 MB took a gateway to
  2,588 MiB. With a tag limited to 1 KiB before it is decoded, and decoded documents charged to the budget, the peak was 187 MiB.
- **Empty was taken as absent**, for `<ETag>`, `<VersionId>`, `If-Match` and `If-None-Match`.
- **Nothing in a request says whether it is virtual-host or path style.** Version 4 signs both alike. Guessing virtual-host style would
  redirect the writes of working clients. Guessing from the number of labels in the host would be wrong for some deployments. The gateway
  refuses the request if the host begins with an existing bucket and the path names another. That breaks an endpoint such as
  `photos.example.com` beside a bucket `photos` until it is listed in `--domain`; a refusal that names the flag was preferred to a photo in the wrong bucket.
  The lookup is cached for each host and configuration version, so a request pays one map read.

## What only the real clients showed

- The JavaScript SDK v2 moves `Cache-Control` and metadata into a presigned query, and still lists them as signed headers.
  A test with the Go signer passed while the real SDK got 403.
- Signers disagree on tabs and on bytes outside ASCII. The other two forms are tried only after a mismatch, and only if a header has such a byte.
- The AWS provider for OpenTofu timed out on a lifecycle configuration because it waits to read back
  `x-amz-transition-default-minimum-object-size`.

A checksum that is named only in CompleteMultipartUpload could have been computed for every part in advance. That costs every upload
a hash and covers one algorithm, so the gateway reads the parts back in that rare case.

After these changes 354 of the 447 cases of ceph/s3-tests pass. Three of the 12 gained come from running boto3 without its CRT signer.

## Results of ceph/s3-tests

With release 0.5.0, 401 of 486 cases pass at commit `5b39871` of [ceph/s3-tests](https://github.com/ceph/s3-tests), and 5 are skipped. They are the 39 cases of Object Lock, which all pass, and 362 of the 447 above.
In its configuration, one owner key plays every user, and each `user_id` and `display_name` is `photostore`.
`api_name` is empty, and boto3 runs without its CRT signer, with which 5 cases fail before they send a request.

```sh
S3TEST_CONF=s3tests.conf pytest s3tests/functional/test_s3.py \
  -m 'not fails_on_aws and not encryption and not bucket_logging and not sse_s3 and not bucket_encryption'
```

| Cases that do not pass | Cause |
|--:|---|
| 41 | A [refused](../docs/s3-compatibility.md#refused) feature, answered with 501: anonymous writes, ACLs for other accounts, `If-None-Match` with an ETag on a write, torrents |
| 13 | They expect a second user to be denied. All pass when the users `alt` and `tenant` are a key without rights |
| 11 | A second account or a tenant must own a bucket or an object |
| 3 | They expect the suffix `-N` on the checksum of GetObjectAttributes, [which Amazon's reference lacks](bugs/s3-document-values.md) |
| 2 | They [contradict Amazon's rules for policies](policy-evaluator.md#results-of-cephs3-tests) |
| 2 | They expect 400 for an upload with the ACL `private` under `BucketOwnerEnforced`. It is accepted, and grants nothing |
| 2 | They expect `x-amz-delete-marker: false`, one of them after a lifecycle day of 10 s. The header is sent only for a delete marker |
| 2 | They expect `BucketAlreadyExists`, not `BucketAlreadyOwnedByYou`, for one's own bucket |
| 1 | It lists a part twice in CompleteMultipartUpload, which gets `InvalidPartOrder` |
| 1 | It expects a listing's `Prefix` unencoded under `encoding-type=url` |
| 1 | It expects non-ASCII metadata to return in Latin-1. It returns in RFC 2047 form, as in S3 |
| 1 | It expects 400 for a key that contains U+008A. Every UTF-8 key is valid |

Of the 352 cases that this selection leaves out, 214 ran: 66 pass, 6 are skipped, and 130 meet a 501. Nine of the other 12 are marked `fails_on_aws`, and three expect a bucket without encryption.
The remaining 138 need bucket logging or a lifecycle day of a few seconds.

## Conditions and checksums of each operation

Each operation supports the conditions and checksums in its row, and answers any other with 501. They may be headers, query parameters
or a form's fields before its file.

| Operation | Conditions and ranges | Checksums |
|---|---|---|
| GetObject, HeadObject, GetObjectAttributes | The four read conditions. A download also applies `Range` and `If-Range` | |
| PutObject, POST form | `If-Match`, `If-None-Match: *` | Of the object |
| CopyObject | `If-Match`, `If-None-Match: *`, `x-amz-copy-source-if-*` | `x-amz-checksum-algorithm` |
| CreateMultipartUpload | `If-Match`, `If-None-Match: *`. The completion evaluates them, together with its own | Algorithm and type |
| UploadPart | | Of the part |
| UploadPartCopy | `x-amz-copy-source-if-*`, `x-amz-copy-source-range` | |
| CompleteMultipartUpload | `If-Match`, `If-None-Match: *`, `x-amz-mp-object-size` | Of the object |
| DeleteObject | `If-Match` | |
| DeleteObjects | An `ETag` element for each key | Of the document |
| Any other request with a document | | Of the document |

A PUT cannot be resumed, so `Content-Range` gets 501. Use a multipart upload. A listing or a setting is always sent whole.

## Bounds on documents, and rare differences from Amazon S3

| Input | Limit | Error code |
|---|---|---|
| Key | 1,024 bytes of UTF-8 | `KeyTooLongError`, `InvalidURI` |
| One PUT, POST or part | 5 GiB | `EntityTooLarge` |
| One copy that [reads its source](../docs/s3-compatibility.md) | 5 GiB | `InvalidRequest` |
| Multipart object | 65,536 blobs, or 512 GiB if each part is a multiple of 8 MiB | `EntityTooLarge` |
| Parts | Numbers 1 to 10,000; at least 5 MiB each, except the last | `InvalidArgument`, `EntityTooSmall` |
| User metadata | 2 KiB | `MetadataTooLarge` |
| Content headers | 6 KiB, not counting the default `Content-Type` | `MetadataTooLarge` |
| Tags | 10 per object, 50 per bucket; keys of 128 and values of 256 characters | `InvalidTag` |
| DeleteObjects | 1,000 keys | `MalformedXML` |
| Body of DeleteObjects or CompleteMultipartUpload | 4 MiB | `MaxMessageLengthExceeded` |
| Lifecycle document | 1 MiB | `MaxMessageLengthExceeded` |
| CORS, ACL or tagging document | 64 KiB | `MaxMessageLengthExceeded` |
| Policy document | 20 KiB | `MaxMessageLengthExceeded` |
| Stored lifecycle document | 2 MiB after normalization | `InvalidArgument` |
| The stored documents of all buckets | 128 MiB in total, [including their parsed rules](bugs/lifecycle-rules-exceed-member-memory.md), and 256 MiB before format 6. A document of up to 1 KiB is always accepted | `InvalidRequest` |
| Buckets | 10,000 | `TooManyBuckets` |
| Rules in one document | 1,000 lifecycle rules, or 100 CORS rules | `MalformedXML` |
| XML | 16 levels, 100,000 elements, 1 KiB in one tag, no attributes but namespaces and a grantee's type | `MalformedXML` |
| POST form fields before the file | 60 KiB | `MaxPostPreDataLengthExceededError` |
| POST form fields after the file | 60 KiB | `MalformedPOSTRequest` |
| Query string | 500 parameters | `InvalidArgument` |
| Listing prefix, delimiter or marker | 2,048 bytes | `InvalidArgument` |

An XML or JSON body must arrive within one minute, and a gateway that holds 64 MiB of them answers `503 SlowDown`.

- An unknown query parameter is accepted only if it starts with `x-`, or belongs to a read and cannot change its answer. One that seems to narrow a listing, such as `suffix`, is always refused.
- A date in `If-Range` never matches. In other date conditions, a key counts as modified if it had two objects within that second, or if a delete has made an older version current.
- A presigned URL's `x-amz-checksum-crc32=AAAAAA==` is ignored, because the JavaScript SDK adds it for any body.
- Under Signature Version 4, a header such as `Content-Type` in a presigned URL's query overrides the upload's own header.
- A form may have only one file. It may repeat metadata, `Cache-Control`, `Content-Encoding` and `Content-Language`, whose values are joined by commas.
  Two different values of any other field get 400, and so does a policy that repeats a JSON key.
- User metadata in RFC 2047 form is returned as it was sent. Values such as those of `x-amz-acl` are not case-sensitive.
- GetObjectAttributes returns a composite checksum without the part count, as Amazon's API reference describes. HeadObject appends it, as in `-3`.
- CreateBucket never changes an existing bucket. It returns 200, or `409 BucketAlreadyOwnedByYou` if it names another region, ACL, ownership or tag set.
- Continue a listing of versions at its `NextVersionIdMarker`. The marker `null` gets 400 if the position of that version is ambiguous.
- Version IDs cannot be guessed, except those that release 0.1.0 assigned. An older public version with such an ID therefore needs a presigned URL.
- A lifecycle `Filter` may have several predicates without `And`. `NewerNoncurrentVersions` does not count delete markers.

## Further cases and limits

- A completed object's parts are numbered from 1 without gaps. For one hour, a repeated CompleteMultipartUpload gets the first answer.
- If only CompleteMultipartUpload names a checksum, the gateway must read the parts, which takes as long as a download.
- XML cannot carry most control characters. List such keys with `encoding-type=url`, and delete them one at a time.
