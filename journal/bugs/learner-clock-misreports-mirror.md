# A learner's clock changed a mirror's lag

**Found by** a reading of the fixes.

**How it showed.** In a unit test with one voter, a learner that was an hour slow set the time of the status back by an hour.

**Cause.** The index dates reports by the voters, and the status measured them by all members.

**Fix.** The status counts only the voters.

**Test.** `TestClockOffsetIgnoresLearners`.
