# A restore changes which of two concurrent uploads is current

**Found by.** The second independent test of the operator's tools.

**Symptom.** Two clients wrote each of 300 keys at once. After a restore, 32 keys had the overwritten upload. The other was in `replaced-BUCKET`, where it would have expired.

**Cause.** Salvage orders uploads by the time before their last blob's write, and the index by their commits.

**Fix of the loss.** [Replaced objects no longer expire](refused-upload-of-an-old-release.md). The copy back lists a key as `concurrent` if its last upload arrived less than
a second after the previous one was written. By invariant I6, the previous one cannot have overtaken a later arrival. Quick sequential uploads are listed too.

**What remains.** The swap. Both orders of commits leave the same records, so no rule of salvage can prevent it.

**Failed attempt.** The manifest stored the time of its descriptor, and the index refused a PUT whose time did not follow the current version's. The gateway then sealed and stored
its last blob again with a new time, and salvage took a request's newest last blob. No key of 300 was swapped, against 25 without the change. But each repetition counts towards the
250 ms of invariant I6. With 32 clients that wrote 100 kB to one key and no fault, 22, 2 and 11 of 640 PUTs got 503 in three runs, against none. It was removed, because it
refuses plain use, whereas the swap needs the loss of the index, is reported and keeps both uploads. It did not cover completions, backdated writes or a delete between the commits.

**Second failed attempt.** The witnesses carried the order of the commits, in [a bounded second log](changes-after-the-backup.md). No key of 300 was swapped, against 54 without it, but 58 were once the log
no longer reached back to the backup. That page says why it was not adopted.

**Tests.** `TestRestoreNamesAKeyWithConcurrentUploadsAndKeepsBoth` in test/salvage. `TestKnownBugRestoreSwapsConcurrentUploads` in internal/ops/salvage is expected to fail.
