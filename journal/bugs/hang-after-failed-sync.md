# A member hung after a failed fsync

**Found by.** The [fault test of recovery](../recovery-under-faults.md), once.

**How it showed.** The member neither served nor exited, so nothing restarted it.

**Cause.** One goroutine of Pebble panicked while another had a fatal error, and the Go runtime deadlocked in printing both.

**Fix.** Pebble's fatal errors end the process with `os.Exit` (bde1b1c).

**Test.** The deadlock is a race in the runtime, so `TestMemberThatCannotFlushAtItsStartExitsAndLosesNothing` requires an exit without
a panic.
