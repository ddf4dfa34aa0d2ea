# The mirror changed another key's object at MinIO

**Found by** the recreation of public reports about other stores.

## How it showed

A delete of the absent key `/a.jpg` removed `a.jpg` at a MinIO destination. A PUT would have replaced it.

## Cause

MinIO treats keys as paths, and the mirror assumed that distinct keys stay distinct.

## Fix

Before the first request for a key with a leading slash, two slashes in a row, a `.` or `..` element or a backslash, the mirror begins a multipart upload for a test key of that kind.
The response names the key as the store has read it. If it differs or is refused, an object with such a key counts as failed, and its delete sends nothing.

**Cost:** such objects have no copy at MinIO, and the alert says so. A store that folds case or Unicode forms is not detected.

## Rejected

Listing the key before a delete protects deletes, but no PUT.

## Test

`TestMirrorToMinIO` in `test/mirror`.

## After the first fix

The independent test of this fix found that MinIO takes `a__XLDIR__` for `a/` without showing it, so that one case goes by the `Server` header. It also found that the delete of a key
that MinIO refuses, such as a name above 255 bytes, failed for ever. Such a refusal now proves that no object exists. `TestMirrorToMinIO` has both keys.
