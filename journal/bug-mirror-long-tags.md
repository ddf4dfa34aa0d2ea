# The mirror could not send long tags

**Found by** the independent test of clients and connectors.

## How it showed

An object with ten tags of 128 and 256 CJK characters was never copied. Each PUT got 431.

## Cause

The tags took 34 KB in `x-amz-tagging`, which exceeds the limit for headers.

## Fix

Above 4 KiB the tags follow in a PutObjectTagging. A retry compares first, and so finds missing tags.

**Cost:** such a copy is briefly without its tags.

## Test

`TestUnicodeSpacesAndLongTagsAreMirrored` in `test/mirror`.
