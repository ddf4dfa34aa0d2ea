# A full spool truncated downloads and failed uploads

**Found by** the independent test of access control and bad input.

**How it showed.** 60 slow HTTPS clients read 8 MiB each with `--spool-size=128MiB`, and 7 to 10 got status 200 and a short body, without a log line.
A file system that filled after the start did the same. Reading showed that a spooled upload then got 503.

**Cause.** A queue discarded the block that it could not store, and its users gave up at that error. The reservation in the spool was an estimate:
under TLS it covered one record.

**Fix.** A queue keeps the block in memory, takes no more bytes and stays readable. A response sends the queue and continues from the handler's
memory. An upload reserves its blob and collects the rest in memory. An I/O error is logged. A better estimate was rejected, because no estimate
covers a disk that others fill.

**Cost.** Such a client holds transfer memory. A block that the disk does not return intact still ends its transfer, now with a log line.

**Tests.** `TestResponseThatOverflowsTheSpoolArrivesIntact`, `TestUploadThatOverflowsTheSpoolContinuesInMemory` and
`TestQueueKeepsTheAcceptedBytesAfterADiskError`. They replace a test and two cases that required the failure.
