# A failed sync on a metadata node could lose its error text

**Found by.** A reading of Pebble's code, after a fault run.

**How it showed.** No run showed it. A sync that fails while Pebble switches its write-ahead log ends the process with an unrelated
fatal error.

**Cause.** Pebble panics there without its lock, and has no listener for that failure.

**Fix.** The file system of both databases logs each failed write or sync of a write-ahead log before it returns the error.

**Test.** `TestFailedSyncAtEndOfWriteAheadLogIsLogged`.
