# The mirror's key probe left a version and a marker

**Found by** a reading of the fixes.

**How it showed.** A destination with versioning kept both after each start that met a key ending in `__XLDIR__`.

**Cause.** The probe deleted its empty object without the version ID.

**Fix.** It deletes the version. An access key without that right still leaves what it cannot delete.

**Test.** `TestKeyProbeDeletesItsVersion`.
