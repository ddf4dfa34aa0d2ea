# `backup` hung if the disk of the first member hung

**Found by.** The independent test of the [timeout of snapshot transfers](hung-snapshot-source.md).

**Symptom.** With the disk of one follower hung, PUTs worked, but `backup` had neither ended nor failed after 60 s.

**Cause.** The calls of a backup had no timeout, and the member's keepalives kept the connection open.

**Fix.** Each call that opens, reads or closes the checkpoint has a timeout of 10 s, after which the partial copy is removed and the next member is asked.
If no member provides a backup, those that timed out are asked again with twice the timeout, up to 160 s. The checkpoints of `backup --follow` use the same code.

**Cost.** A timeout restarts the download, and the member keeps the unused checkpoint for up to 5 minutes. A member that needs over 160 s for a call provides no backup.

**Test.** `TestFetchEndsWhenTheSourceHangs` in internal/meta/consensus/checkpoint. The doubling has no test.
