# A restore brought back the pause of background work

**Found by.** The fault test of recovery, with seed 125.

**Symptom.** The backup was taken during `background pause`, and the blobs moved afterwards. After the restore, 100 of 100 objects got 503 until
`background resume`.

**Cause.** The restored owners must copy the moved blobs, and the restored settings forbade that.

**Fix.** The first state of a new lineage is not paused. The first remedy had been a sentence in the manual.

**Cost.** An operator who needs the pause after a restore or `member resolve` sets it again.

**Tests.** `TestRestoreResumesBackgroundWork` in internal/meta/index.
