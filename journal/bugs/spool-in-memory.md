# A spool on a tmpfs got the gateway killed

**Found by** an independent tester.

**How it showed.** A gateway whose spool directory was a `tmpfs` was killed for lack of memory.

**Cause.** The manual forbade that, but nothing checked it, and `$TMPDIR` often is one.

**Fix.** The gateway refuses a `--spool-dir` on a `tmpfs` or `ramfs`. If the default directory is on one, it logs a warning and runs without a spool.

**Cost.** Slow clients of such a gateway stay in the transfer memory.

**Tests.** `TestSpoolIsNeverInMemory`.
