# MinIO refused the mirror's signature of a header with Unicode whitespace

**Found by** the independent test of the fixes.

## How it showed

An object whose `Content-Disposition` had the name of a macOS screenshot, with U+202F, was never copied to MinIO. Each PUT got 403.

## Cause

The Go SDK signs inner whitespace other than U+0020 as it is. MinIO reduces it to a space before it verifies.

## Fix

After a 403 for such an object, the mirror signs the reduced form and sends the same headers again.

**Cost:** one refused request for each such object.

## Test

`TestMirrorToMinIO` in `test/mirror`.
