# MinIO behind a proxy was not recognized

**Found by** the independent test of the clients and connectors, from the code.

**How it showed.** With mock stores whose `Server` header was `nginx`, a scan kept a deleted key, and `check-migration` passed without `--unlisted-keys`.

**Cause.** Three precautions applied only if that header named MinIO.

**Fix.** Nothing looks for MinIO. The mirror stores its copied keys unless the destination is a photostore, and tests the alias `__XLDIR__` with an empty
object. `check-migration` requires `--unlisted-keys` unless each store is Amazon S3 or a photostore.

**Cost.** A mirror to any other store has the rows in `--dir`. With versioning, the test leaves an empty version and a delete marker.

**Test.** `TestScanDeletesAKeyThatMinIODoesNotList`, `TestCheckOfAnUnknownStoreNeedsItsUnlistedKeys` and `TestMirrorToMinIO`.
