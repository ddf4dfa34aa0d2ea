# Limits of the signature protocols

**Found by** the developers of the signature tests. These are open, because each change below refuses honest requests or admits forged ones.
The first was built, and is described below. For each of the test's four Version 2 cases, boto3 was shown to give the honest and the forged request the same signature,
so no check at the gateway can accept only the first.

| Limit | Possible change | Why not |
|---|---|---|
| The sender chooses unsigned standard headers, `Range`, conditions and the body | Refuse or drop what is not signed | Browsers add `Content-Type` and `Range` to presigned requests. A signer that needs a value fixed can sign it |
| Version 4 ignores repeated spaces in a value | Store the reduced value | That alters honest metadata |
| Version 2 refuses a quoted file name beside `text/plain; charset="utf-8"` | Accept it | The file name `a"&response-content-type=text/plain; charset="utf-8` has the same signature, so quoting would no longer make every name safe |
| Version 2 refuses a presigned listing and GetObjectAttributes | Accept them | It signs neither `prefix` nor `attributes`, so one URL would list the whole bucket |

**Failed attempt.** A build gave 403 to a Version 4 PUT with a content header that is stored but not signed. The test's case passed, but the tests with curl
and with the JavaScript SDKs failed on an unsigned `Content-Type`. Exempting that header does not help the test's case: the signer of the JavaScript SDK v3 lists
`Cache-Control` among the headers that it leaves unsigned, and the PHP SDK's maintainers tell users to add it to a presigned PUT for Amazon S3 (aws/aws-sdk-php, issue 1691).
Ignoring such a header would silently lose those users' metadata. An unsigned `x-amz-*` header gets 403, as in S3, and an unsigned header cannot replace a signed parameter.

**Test.** `TestKnownBugLimitsOfSignatures` in `test/s3api`, which is expected to fail.
