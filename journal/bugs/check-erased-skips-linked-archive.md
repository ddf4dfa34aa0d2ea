# `check-erased` skipped an archive behind a symbolic link

**Found by** the second independent test of the operator's tools.

**How it showed.** The check passed, while a log segment in a linked directory under `--backups` had the deleted key.

**Cause.** The walk took the link for a file, with the modification time of the directory, which each checkpoint renews.

**Fix.** The walk follows links, each target once. A link without a target fails the check, since its volume may only be unmounted.

**Cost.** A dangling link under `--backups` now gives exit status 2.

**Test.** `TestFindOldestFileFollowsSymbolicLinks` in `internal/meta/archive`.
