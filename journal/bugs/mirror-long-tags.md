# The mirror could not send long tags

**Found by** the independent test of clients and connectors.

## How it showed

An object with ten tags of 128 and 256 CJK characters was never copied. Each PUT got 431.

## Cause

The tags took 34 KB in `x-amz-tagging`, which exceeds the limit for headers.

## Fix

If the destination refuses a PUT with tags above 4 KiB, the mirror repeats it without them, and they follow in a PutObjectTagging. A retry compares first, and so finds missing tags.

**Cost:** such a copy is briefly without its tags.

## Failed attempt

The first fix always used the second request. The independent test of the fixes showed that a key with `--deny-destroy` or `--deny-deletes` gets 403 for it, so tags of 4.2 KB were no longer copied. Such a key still cannot copy tags that exceed the destination's limit for headers; the change counts as failed.

## Test

`TestUnicodeSpacesAndLongTagsAreMirrored` in `test/mirror`, and `TestLongTagsNeedNoTaggingRequestIfTheHeaderIsAccepted` in `internal/ops/mirror`.
