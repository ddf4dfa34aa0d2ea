# The state of a log directory kept a disk's photos offline

**Found by** independent tests of the storage, of the assumptions about systemd, and of a week of operation by the manual.

**Symptom.** A data node exited at its start in each of these cases:

- A read-only or full disk had to record another log directory. Its last copies then stayed unreadable.
- The SSD was not mounted, and systemd had mounted the empty mount point on itself.
- Two disks had exchanged their mount points, or a new disk met the log directory of the former one.
- The log directory had lost its file `owner`.
- The files could not be moved from a read-only SSD, or to a nearly full one.

**Cause.** `logdir.Open` had a list of errors that it blamed on the SSD, and every other error ended the start. Each new state of an SSD was a new entry in that list.
The check of `/etc/fstab` took a directory that is mounted on itself for the SSD.

**Fix.** `logdir.Open` cannot fail any more. If it cannot change to `--log-dir`, the node stays with the directory that its disk names, and runs without one if that is unusable too.
A change first rewrites the disk's record, so that no file moves on a disk that could not record it. A read-only disk thus also serves the uploads in its former log directory.
The tail's files count as the node's own in a directory without `owner`. `CheckMounted` reads `/proc/self/mountinfo`, which shows a mount on itself. That also corrects the checks of former directories before an erasure is certified.

An independent test of this fix found two faults in it. `check-erased` passed while a new disk ran beside the former disk's uploads, which the exit had prevented, so that node now refuses to certify an erasure.
And a directory that `/etc/fstab` itself mounts on itself counted as unmounted, so such entries are ignored.

**Cost.** A wrong `--log-dir` no longer stops the node. It shows in the log, and in the status while the node runs without a log directory.
If the record fails after the files have moved, the node has lost its part of the recovery log, as with a replaced SSD.

**Option that was rejected.** Emptying the directory of another disk would let a replaced disk use its SSD at once, and would destroy the uploads of a disk that has only changed its mount point.

**Tests.** `logdir_test.go` in `internal/data/logdir`, `log_directory_test.go` in `internal/data/datanode`, and `TestDirectoryOnAMissingMountIsRefused` in `internal/base/nodedir`.
