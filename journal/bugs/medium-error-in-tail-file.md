# One unreadable sector in two tail files stopped the cluster

**Found by** an independent test of the system's assumptions about the kernel.

**How it showed.** A free page of the tail file was unreadable on two of three data nodes. After the next start, neither node opened its file, and every request got status 503.

**Cause.** A start reads the file with `O_DIRECT`, for which XFS and ext4 report a bad sector as `ENODATA`. The tail had its own list of errors that mean damage, and that lacked `ENODATA`, `EILSEQ` and `EUCLEAN`. The blob store's list had them.

**Fix.** Both use `uncached.IsUnreadable`. The scan skips such a page. If it held a live record, the file continues under a new ID, as after any damage.

**Cost.** None.

**Test.** `TestUnreadableFreePageIsSkipped`.
