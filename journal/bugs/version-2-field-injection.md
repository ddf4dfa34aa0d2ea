# A user's text became a further field of a Version 2 URL

**Found by** the developers of the signature tests, and reproduced by the independent test of the known bugs.

**Symptom.** An application presigned an unquoted file name with `&response-content-type=text/html`, or a caption with a line break and `x-amz-tagging`.
The user sent the second half as its own parameter, and so got an inline page or a tag.

**Cause.** Version 2 joins its fields without escaping them. The forged request is byte for byte what boto3 sends for two honest fields.

**Fix.** No check can tell the two apart, so `checkInjectionV2` refuses the combinations that give a user most: tags beside metadata, and beside
a file name a type that can run scripts. Requiring quotation marks is not enough, because a user can put them into an unquoted name.

**Limit.** A line break can add further metadata, and an unquoted name a passive type or a version ID. Refusing those would refuse every
boto3 URL with two metadata fields, or with a file name and a type, because Version 2 is its default.

No rule can do better. One application signs `caption: a` and `role: owner`, and its URL must work. Another signs the caption `a`, a line break and `x-amz-meta-role:owner`, and its user sends
the two fields, which must fail. The gateway receives the same bytes from both, signature included. `TestForgedVersion2URLEqualsAnHonestOne` builds that pair, and those for a type and a version ID.

`gateway --refuse-v2-urls` refuses all such URLs, and is off by default for the same reason.

Object Lock later added headers that sort after `x-amz-meta-`, so a caption could lock its object for ever. A review of the known bugs found that, and a lock
beside metadata is now refused like tags.

**Cost.** Honest URLs with those combinations get 400 and need Version 4.

**Test.** `TestAPI/Version2URLGainsNoPageOrTagFromUserText` in `test/s3api`. `TestDocumentedLimitsOfSignatures` shows the rest, and `TestVerifiesVersion2Examples` covers the flag.
