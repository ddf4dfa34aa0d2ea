# A renamed disk took its name back

**Found by** the independent test of the operator's work, by reading.

**Symptom.** An old disk had joined as `NAME-` and eight digits. If it started first after a reboot, it replaced the disk that had `NAME`, whose vnodes were then repaired.

**Cause.** Only the process knew the second name.

**Fix.** The leader keeps that name for the disk while another one has `NAME`.

**Cost.** None.

**Test.** `TestRenamedDiskDoesNotTakeItsNameBackAfterAReboot` in `internal/meta/controller`.
