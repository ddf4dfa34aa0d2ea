# A salvaged object above 5 GiB could not be mirrored

**Found by** the independent test of the clients and connectors, from the code.

**How it showed.** It was shown only with a mock destination and a reduced limit.

**Cause.** Salvage stores a multipart upload without parts. The mirror sent such an object in one PUT, which S3 limits to 5 GiB.

**Fix.** The mirror sends it in parts, and compares its body instead of its ETag.

**Cost.** The copy has another ETag, and each comparison downloads it.

**Test.** `TestObjectAboveThePutLimitIsCopiedInParts`.
