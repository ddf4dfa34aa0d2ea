# `restore --until` called a re-encrypted object lost

**Found by** a review of the design.

**How it showed.** An object was re-encrypted after the chosen time, and later deleted. The command reported it as `lost`, although its new blobs existed. The rewrite of a moved object had the same effect.

**Cause.** The former index names the first blobs, and the live one no longer has the version.

**Fix.** When blobs are missing, the command reads the archived log after the time, and follows each replacement of them. It sorts the replacements in temporary files, since a re-encryption covers every version.

**Cost.** One more pass over the log, only if something is missing. `--revert` has no log, and [searches the disks](restore-calls-rewritten-version-lost.md).

**Test.** `TestRestoreUntilFindsTheBlobsOfLaterReencryptions`.
