# An empty path meant the working directory

**Found by** an independent test of operators' input.

**Symptom.** With `PHOTOSTORE_LOG_DIR=`, as a template writes it for a host without an SSD, the node put its logs into its working directory. Every other path of the command line was read in the same way.

**Cause.** The parser's type `path` makes an empty value absolute.

**Fix.** The program has its own decoder for that type. An optional flag with an environment variable is unset if it is empty. Any other empty path is refused,
because `restore "$BACKUP"` with an unset variable must not become another kind of restore.

**Cost.** None. A node that has used its working directory moves the files to its disk at the next start.

**Test.** `TestEmptyPathIsNeverTheWorkingDirectory` in `cmd/photostore`.
