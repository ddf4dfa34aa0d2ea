# The request log cut the source of a copy

**Found by** the independent test of access control, by reading.

**Symptom.** A source with a long key outside ASCII lost its end and its version ID.

**Cause.** The field had the limit of a decoded key, but is percent-encoded.

**Fix.** Its limit holds every valid source.

**Cost.** A line can be 2.5 KiB longer.

**Test.** `TestRequestLog` in `test/s3api`.
