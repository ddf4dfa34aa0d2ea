# nginx refused a small upload in small chunks

**Found by** the second independent test of clients and connectors.

**How it showed.** A stream of 96,000 bytes in chunks of 12 bytes got 413.

**Cause.** The configuration selects small writes by their decoded length, but their limit of 128 KiB counted the aws-chunked framing too.

**Fix.** The limit allows unsigned chunks of one byte. Streaming these uploads was rejected, because they would fail during a rolling restart.

**Cost.** A small upload can occupy up to 1,280 KiB of memory in nginx.

**Test.** `TestNginxAcceptsASmallUploadInChunksOfOneByte`.
