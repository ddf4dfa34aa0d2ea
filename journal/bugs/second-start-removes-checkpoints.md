# A refused second start made the running member discard its index

**Found by.** The independent test of the operator's tools.

**How it showed.** `photostore meta` was started on a running member's directory during a verification. It was refused, but the member
reported a corrupt index and discarded it. Backups in progress failed too.

**Cause.** The start removed old checkpoints before Pebble took its lock.

**Fix.** A metadata node locks its directory before it changes anything.

**Test.** `TestRefusedCommandsChangeNothingAndAreLogged`.
