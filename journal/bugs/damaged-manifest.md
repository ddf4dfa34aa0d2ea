# One flipped bit in a member's manifest made the data nodes delete acknowledged objects

**Found by.** The independent test of the core.

**How it showed.** A follower restarted with one flipped bit in the last record of its index's Pebble manifest. It had the current
applied index, but lacked the rows of its last flush. It answered 404, and the data nodes that read from it deleted those blobs as
orphans.

**Cause.** Pebble takes an invalid record for the end of the manifest, and replays the newer write-ahead log, which holds the applied
index, over the gap. It then writes a clean manifest, so no later verification finds anything. The databases of the Raft log and of the mirror's queue had the same
fault.

**Fix.** Each start checks that [no write is missing before a later one](lost-write-ahead-log.md), which has the cost too.
The member replaces its index, or refuses to start if the group cannot spare it.

**Alternatives and wrong guesses.** Refusing every invalid record would stop members after an ordinary power loss. The first fix recorded
each manifest's synced size in a file. [A power loss emptied that file](manifest-size-lost-at-power-loss.md), and it protected no write-ahead log.

**Test.** `TestDamagedManifestIsRefusedAndTornManifestOpens` flips every bit and cuts at every byte.
`TestMemberThatExitsAtCorruptFileHealsAtNextStart` shows the replacement.
