# `backup` failed if its source stopped during the download

**Found by** the second independent test of the operator's tools.

**How it showed.** The member that provided the checkpoint froze or died, and the command exited with 1 although two others ran.

**Cause.** After the checkpoint was opened, only a timeout or a corrupt copy led to the next member. A lost connection is neither.

**Fix.** Every failure leads to the next member.

**Cost.** A local error, such as a full disk, is reported only after every member has been tried.

**Test.** `TestBackupUsesAnotherMemberAfterAFailedDownload` in `internal/meta/consensus/checkpoint`.
