# `check-migration` reported public objects beside a conditional Allow

**Found by** the independent test of recent fixes.

**How it showed.** MinIO allowed every read, and `s3:*` from one address. Each public copy counted as different.

**Cause.** Any matching statement with a condition on the client made the source count as private.

**Fix.** Other Allow statements are ignored if one without a condition certainly covers every client and the key.

**A regression.** The independent test of the fixes found that `?.jpg` then counted as covering `ä.jpg`, although MinIO matches one byte. So a public copy of a restricted object passed.
Now `?` certainly matches only an ASCII character, and may match a part of any other. The first version let it match nothing in ASCII keys too, which rejected correct copies.

**Tests.** `TestConditionalAllowDoesNotRestrictAnUnconditionalOne` and `TestQuestionMarkMayMatchAByteOrACharacter`.
