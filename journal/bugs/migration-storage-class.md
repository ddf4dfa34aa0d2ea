# The documented migration copied no object of another storage class

**Found by** the independent test of the clients and connectors.

**How it showed.** Each PUT of an object with `REDUCED_REDUNDANCY` got status 501.

**Cause.** rclone passes the source's class on, and the store has only `STANDARD`.

**Fix.** The documented configuration sets `storage_class = STANDARD`.

**Test.** The documented steps were run by hand from MinIO, with and without that line. No code changed.
