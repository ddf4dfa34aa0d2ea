# The mirror could not copy an object with 6 KiB of content headers and no type

**Found by** the independent test of clients and connectors.

## How it showed

The destination answered `MetadataTooLarge`, and the object stayed failed.

## Cause

A download adds the default `Content-Type`, and a copy sends it back. It counted against the limit.

## Fix

The gateway does not count the default type. The destination needs this release.

## Test

`TestUnusualContentHeadersAreMirrored` in `test/mirror`.
