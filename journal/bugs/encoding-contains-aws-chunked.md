# An upload with `Content-Encoding: my-aws-chunked` was refused

**Found by** the independent test of clients and connectors.

## How it showed

CopyObject stored that encoding, but a PUT with it got 400, so the mirror could not copy the object.

## Cause

The check for undeclared chunk framing looked for `aws-chunked` as a substring, while the code that stores the header compared whole elements.

## Fix

Both use one function, which compares whole elements. A mirror's destination needs this release.

## Test

`TestUnusualContentHeadersAreMirrored` in `test/mirror`.
