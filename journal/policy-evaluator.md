# One policy evaluator

## Problem

Release 0.4.0 checked a key's rights in several kinds of route guards and again in handlers, and a bucket policy could only grant public reads. A photo service needs
`Deny` (to take a photo down, or to refuse plain HTTP), conditions on the address of its CDN, and rights for each user. Adding those to each check would have
given as many places to forget one.

## Design

`policy.Authorize` takes the caller, one action, one resource and the facts that conditions use, and returns a decision with its cause. A route names its action,
and a handler asks for further ones.

| Question | Options | Choice |
|---|---|---|
| How do a key's rights enter? | Translate them into policy statements; or a table from each action to a right | The table. A prefix may contain `*`, HeadBucket and ListObjects share an IAM name but not a right, and a request without any policy then matches no pattern |
| What about facts that arrive late, such as the tags in a body or those of a copy's source? | Authorize only at the end; or authorize twice | Twice. The first decision treats an unknown fact favourably, so a client that has no chance is refused before its body. A property test checks that it never refuses what the second allows |
| How does a variable enter a pattern? | Escape it; or keep wildcards out of its alphabet | Wildcards become the bytes 0xFE and 0xFF at parse time, which UTF-8 never has. A subject `*` is then text by construction |
| What about a library? | MinIO's policy package | Not tried. We need to refuse every key that the gateway does not supply |

### A change of a policy is linearizable

A lookup already returns the bucket from one linearizable view, which is enough for reads. It is not for writes: a PUT is authorized, a `Deny` is acknowledged, a
listing shows no object, and then the PUT commits. No order explains that.

| Option | Why not |
|---|---|
| Evaluate the policy in the state machine | Every command would carry its address, headers and session policy, and the evaluator could never change without a new format |
| Refuse every write in progress when the policy changes | An unrelated edit would fail a 5 GiB upload |
| **Name the policy's version in the command, and decide again if it is refused** | Chosen |

The version is zero, and so takes no bytes, in a bucket that has never had a policy. The gateway keeps the accesses that it has granted to a write and repeats those
decisions after a new lookup. The blobs are already stored, so only the commit is repeated. A change of tags that a condition on the existing tags allowed also names those tags.

In a check on real processes, 12 clients with session credentials wrote to a prefix while another sealed it with a `Deny` and then listed it, 251 times. The leader was
killed three times, and the cluster secret was rotated. Of 14,561 PUTs, 9,172 got 200 and the rest 403. No listing changed after its `Deny`, and each had every acknowledged write.

### Wrong guesses

- `x-amz-tagging` looked like the source of `s3:RequestObjectTag`. A copy ignores that header unless it has the directive `REPLACE`, so it would have satisfied a condition with tags that
  the object never gets. The second decision takes the tags that are stored.
- `Deny` of `s3:DeleteObject` by an existing tag looks like a cheap lock. A delete does not read the tags, so the statement would have done nothing. It gets 501.

### The time of a decision

The holder of a session chooses both its policy and its keys, and the first matcher's time was the product of their lengths. One decision took up to 7 ms, so a DeleteObjects took 7 s of a core.
The matcher now anchors the first and the last segment between wildcards, and searches for each other segment once. The number of passes over a value then follows from the policy alone,
and STS refuses a session policy that needs more than 32. Only 1,024 bytes of `Referer` and `User-Agent` are matched. A budget that is spent during a decision was rejected, because the same policy would then refuse only some keys.

`go test ./internal/gateway/s3/policy -bench Costly` on a busy machine, one run, in µs for a key of 1,024 bytes. The last two rows had twice as many patterns or wildcards before, which the limit now refuses.

| Policy | Before | After |
|---|--:|--:|
| Four segments of 461 bytes that almost match | 6,940 | 14 |
| 140 variables | 97 | 5 |
| 32 short segments | 1,617 | 13 |
| 16 segments with a `?` | 616 | 254 |

The worst DeleteObjects thus takes about 0.25 s, or twice that if it also bypasses a retention. The policies of buckets and roles have no such limit, because their owners write them.

## Compatibility

Release 0.4.0 created 9 kinds of callers and, for each, buckets with 6 kinds of policy or ACL, with and without versioning. The same 17,496 requests went to 0.4.0 and,
after an upgrade, to this evaluator. Every status, error code and tag count was equal. 7,818 of the answers were 403.

## Cost

`go test ./internal/gateway/s3/policy -bench .` takes 49 ns for a decision without a policy, and 376 ns with two statements that have conditions.

The table has the gateway's CPU time in µs for each request, in four alternating runs of `photostore bench run --photos 3000 --rate 4000 --duration 12s`. The whole cluster
shared three cores of a busy machine, with its disks in memory, so only the ratios count.

| Version | Runs | Mean |
|---|---|--:|
| Before | 184, 186, 190, 189 | 187 |
| After, features unused | 183, 184, 194, 193 | 188 |
| After, with three statements and both limits | 192, 195, 191, 194 | 193 |

## Results of ceph/s3-tests

At commit `5b39871`, 33 of these 49 cases pass. The main user owns all buckets, and the users `alt` and `tenant` are one key without a right in them.
With `-m bucket_policy` instead, 18 of 31 pass.

```sh
S3TEST_CONF=s3tests.conf pytest s3tests/functional/test_s3.py -m 'not bucket_logging' \
  -k 'policy or tags_acl_public or tags_obj_public or restrict_public'
```

| Cases | Count | Cause |
|---|--:|---|
| `deny_self_denied_policy` and its variant | 2 | Skipped: they need IAM users |
| `different_tenant`, `tenanted_bucket`, `upload_part_copy` | 3 | A second account must own a bucket |
| `put_obj_copy_source`, `put_obj_copy_source_meta` | 2 | A second account reads its own copy, as the object's owner |
| `bucket_policy_acl`, `bucketv2_policy_acl`, `get_authpublic_acl_bucket_policy_status`, `put_obj_grant` | 4 | The ACL `authenticated-read` and grants are refused. They are about other accounts |
| `put_obj_kms_noenc`, two of `encryption_sse_c` | 3 | SSE-KMS and SSE-C are refused |
| `set_condition_operator_end_with_IfExists` | 1 | It expects the bucket's owner to get 403 because an `Allow` does not match. An `Allow` takes no right away. The suite marks it `fails_on_rgw` |
| `put_obj_request_obj_tag` | 1 | It expects a second user to upload with tags without `s3:PutObjectTagging`. The suite marks it `fails_on_rgw` |

The last two stay as they are. Amazon's reference of PutObject, in botocore 1.43, requires `s3:PutObjectTagging` to set tags. The other case would pass only if an `Allow` that does not match denied the bucket's owner.

## Further cases and limits

- A `Deny` that no request can meet gets `MalformedPolicy`,
  such as one of `s3:DeleteObject` whose resource lacks `/*`, or one of `s3:GetObject` with a condition on `s3:prefix`.
- An upload with tags also needs `s3:PutObjectTagging`, and a public one `s3:PutObjectAcl`. A multipart upload's tags and headers are checked when it is created.
- CreateBucket also needs the action of each setting in its request, such as `s3:PutBucketAcl` for a public bucket.
- A copy keeps the tags of its source only if the caller may read them.
- A `Deny` for the account covers every signed request. An `Allow` for it, or for another account, grants nothing.
- A statement is public if it allows `*` without a condition that names callers, or networks of at most /8 in IPv4 and /32 in IPv6.
- A write names its access key and the
  version of the policies that allowed it. If that version is no longer current at the commit, the index refuses the command, and the gateway decides again before it repeats it.
- The name of the one account is `photostore`, and its ID in ARNs is `000000000000`.
