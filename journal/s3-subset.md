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

354 of 447 cases pass at commit `5b39871` of [ceph/s3-tests](https://github.com/ceph/s3-tests), and 5 are skipped.
In its configuration, one owner key plays every user, and each `user_id` and `display_name` is `photostore`.
`api_name` is empty, and boto3 runs without its CRT signer, with which 5 cases fail before they send a request.

```sh
S3TEST_CONF=s3tests.conf pytest s3tests/functional/test_s3.py -k 'not object_lock' \
  -m 'not fails_on_aws and not encryption and not bucket_logging and not sse_s3 and not bucket_encryption'
```

| Cases that do not pass | Cause |
|--:|---|
| 66 | A [refused](../docs/s3-compatibility.md#refused) feature, answered with 501 |
| 14 | They need a second account or a tenant |
| 2 | They expect `x-amz-delete-marker: false`. The header is sent only for a delete marker |
| 2 | They expect `BucketAlreadyExists`, not `BucketAlreadyOwnedByYou`, for one's own bucket |
| 1 | It lists a part twice in CompleteMultipartUpload, which gets `InvalidPartOrder` |
| 1 | It expects a listing's `Prefix` unencoded under `encoding-type=url` |
| 1 | It expects non-ASCII metadata to return in Latin-1. It returns in RFC 2047 form, as in S3 |
| 1 | It expects 400 for a key that contains U+008A. Every UTF-8 key is valid |
