# The check of a migration rejected metadata outside ASCII

**Found by** the second independent test of clients and connectors.

**How it showed.** `check-migration` always exited with 1 for a correct copy from MinIO.

**Cause.** It compared raw header values. MinIO returns UTF-8, and photostore the RFC 2047 form.

**Fix.** It decodes RFC 2047 and Latin-1 on both sides. The mirror's comparison, which lacked Latin-1, uses the same function.

**Cost.** None.

**Test.** `TestMetadataIsComparedAsText`.
