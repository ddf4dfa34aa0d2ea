# A decrypted index stayed in the temporary directory

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --until --dry-run | head` ended by SIGPIPE. The index of the encrypted archive stayed in `$TMPDIR` for good, with the secret access keys and the names of deleted objects.

**Cause.** The command removed its directory on the way out, so SIGPIPE, SIGHUP, SIGKILL and a crash all left it. The other dry runs of `restore`, `inventory run` and the work directory of `salvage` had the same fault.

**Fix.** These files have no names. Package `tempfs` keeps the directory in memory and each file's content in an unlinked file, which the kernel frees with the process.
`index.UseTemporary` does this unless its caller names a directory. Only a metadata node does, within its own directory, which it cleans at each start.

**Rejected.** Handling more signals does not cover SIGKILL. A cleanup by the next run leaves the keys until then, and there may be no next run. A file system in memory cannot hold a large index.

**Cost.** Each file takes a descriptor, about 30,000 for an index of a terabyte. `du` does not show the space, but `df` does.

**Test.** `TestKilledRestoreLeavesNoDecryptedIndex`, and `TestDatabaseHasNoNamedFile`.
