# A new leader allowed uploads for a moment although a metadata disk was full

**Found by** the independent test of the fixes, as a suspicion about restarts.

**How it showed.** With one follower below its reserve, six transfers and two restarts of the leader cleared `IndexFull` three times, until the next report.

**Cause.** Followers do not probe each other, and the new leader took the lack of a report for free space. Restarts of the full member itself, or of all members, did not show it.

**Fix.** A leader clears the setting only after 5 s, for which a silent member's report also stays in force.

**Cost.** Uploads resume up to 5 s later if the space returns during an election.

**Test.** `TestNewLeaderKeepsRefusingUploadsForAnotherMembersDisk`.
