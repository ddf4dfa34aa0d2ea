# `check-erased` missed a departed disk's files in an unused `--log-dir`

**Found by** a review of the fix for a log directory of another disk.

**How it showed.** A node got a new `--log-dir` that held the uploads of a departed disk. It stayed with its former directory, and certified an erasure.

**Cause.** Only a node without any log directory reported the foreign files.

**Fix.** Every node whose `--log-dir` has foreign files reports them.

**Cost.** A node that is pointed at the directory of a running neighbour blocks the check too, until its flag is corrected.

**Test.** `TestFilesOfADepartedDiskPreventTheCertificateOfErasure`.
