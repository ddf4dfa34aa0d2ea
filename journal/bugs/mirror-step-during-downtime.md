# A forward step of both clocks shortened `--delete-delay` if the mirror was down

**Found by** a reading of the fixes.

**How it showed.** An immediate restart with both clocks an hour ahead counted an hour.

**Cause.** Only the wall clocks measured the downtime.

**Fix.** The state also has the boot ID and the reading of `CLOCK_MONOTONIC`, which bounds the downtime. After a reboot none counts, because a reboot with that step
and an hour without power give the same files and readings.

**Cost.** A stop that includes a reboot lengthens the waiting delays by its duration. Release 0.3.0 reads the stored times as Unix times, so a rollback to it shortens
them by the sum of those stops. The first start with a directory of that release still trusts the wall clocks.

**Test.** `TestStepOfBothClocksDuringDowntimeKeepsTheDeleteDelay`.
