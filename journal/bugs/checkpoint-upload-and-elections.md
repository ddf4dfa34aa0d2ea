# An election restarted the upload of a checkpoint

**Found by** a review of the recovery log, by reading. A test of real processes then confirmed it.

**How it showed.** After the leader was killed during an upload, the same follower began a second upload from the first byte. An upload of a terabyte takes hours, so a cluster with an election in each such period would never store one, and its log would grow without a bound.

**Cause.** The upload ran inside the leader's call, and ended with it. A new leader always began a new checkpoint. One blob that could not be stored or committed ended the upload too, as did a single poll that found the member unreachable.

**Fix.** The upload belongs to the member (`logchain.Uploader`), which keeps its outcome. A leader that finds a pending checkpoint asks every member for it, and completes it with the answer.
The member repeats a blob for up to four minutes after a transient error, and stops once its index has another pending checkpoint. The leader gives up a member after 10 s without health.
The bound on `ErasedUntil` that only the first leader knows travels in the request that starts the upload.

**Cost.** One new method, which leaders use from format 6 on. A member that hangs during an upload is replaced after 10 s instead of at once. A restart of the uploading member still begins the upload again, because the member deletes the files of its checkpoints when it starts.

**Tests.** `TestUploadOfACheckpointContinuesThroughAnElection` counts the uploads on real processes. `uploader_test.go` covers the retries and each end of an upload in virtual time.

**Options that failed.** Relying on the refusal of a blob to end an abandoned upload does not work: the metadata client repeats a conflict until it reports a transient error.
