# `member verify` passed a member whose files it had not read

**Found by.** The independent test of the metadata group.

**How it showed.** With one flipped byte in the index's write-ahead log, and another in a table, the command exited with 0.

**Cause.** A verification had two results. A checkpoint that could not be created, or a lack of descriptors, memory or space, counted
as not corrupt. The checksum then read the caches.

**Fix.** Only a completed verification passes. A failed checkpoint is corruption, unless the error names a resource. Such a member
reports no checksum value, `member verify` exits with 1, and a leader repeats the comparison after an hour.

**Alternatives and wrong guesses.** A corrupt leader keeps answering until it has a successor, which was suspected as a source of wrong
answers. It is none: both read paths verify each block's checksum, so a damaged block ends the process. Refusing would only stop a
group of one that can still serve.

**Test.** `TestFailedCheckpointFailsVerification`.
