# The mirror could not sign metadata with Unicode spaces

**Found by** the independent test of clients and connectors.

## How it showed

A caption with U+3000 at its start and inside was never copied. Each PUT got `SignatureDoesNotMatch`.

## Cause

The Go SDK trims Unicode spaces before it signs, and keeps the inner ones. The gateway tried no such form, so it refused every client with that SDK.

## Fix

The gateway also tries that form. Encoding the value in the mirror would not have covered content headers or other clients.

**Cost:** one more attempt for a wrong signature with such a header. The destination needs this release.

## Test

`TestUnicodeSpacesAndLongTagsAreMirrored` in `test/mirror`.
