# The mirror's report wrote deleted keys into the index

**Found by** reading, in the independent test of the operator's tools.

## How it showed

A failed delete put its key into `last_error`, which the index stores. That can happen after the members have erased the key, so `check-erased` could pass while their files held it.

## Cause

The report had the whole error text.

## Fix

The key and the request's URL go only to the log.

**Cost:** the status no longer names the failing key.

## Test

`TestReportedErrorNamesNoKey` in `internal/ops/mirror`.
