# `partNumber` and GetObjectAttributes disagreed

**Found by** the independent tests of the S3 API and of public reports.

**Symptom.** After a completion with the parts 1, 3 and 5, `partNumber=3` returned the part that GetObjectAttributes listed as 5.

**Cause.** The download selected by position, and the listing gave the uploaded number.

**Fix.** Both use the position. The other choice would break downloaders that request 1 to `x-amz-mp-parts-count`.

**Cost.** GetObjectAttributes no longer shows the uploaded numbers.

**Test.** `TestAPI/PartsOfObjectAreNumberedByPosition` in `test/s3api`.
