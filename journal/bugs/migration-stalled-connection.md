# `check-migration` hung on a stalled connection

**Found by** the independent test of clients and connectors.

## How it showed

With a store that accepted the connection and sent nothing, the command neither ended nor printed anything.

## Cause

The SDK sets no read timeout for S3.

## Fix

A connection fails after a minute without a byte. The SDK makes three attempts at a request without a response, and the command then exits with 2. A slow download that progresses is not affected.

With the timeout alone it took nine minutes, because the other listing and a HeadBucket followed the failed one. A failed listing now ends the check.

## Test

`TestStalledResponseTimesOut` in `internal/ops/migration`.
