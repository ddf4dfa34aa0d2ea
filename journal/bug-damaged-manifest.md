# One flipped bit in a member's manifest made the data nodes delete acknowledged objects

**Found by.** The independent test of the core.

**How it showed.** A follower restarted with one flipped bit in the last record of its index's Pebble manifest. It had the current
applied index, but lacked the rows of its last flush. It answered 404, and the data nodes that read from it deleted those blobs as
orphans.

**Cause.** Pebble takes an invalid record for the end of the manifest, and replays the newer write-ahead log, which holds the applied
index, over the gap. It then writes a clean manifest, so no later verification finds anything. The databases of the Raft log and of the mirror's queue had the same
fault.

**Fix.** After each sync of a manifest, its size is written to the file `synced-manifest`. Damage within that size is corruption.
The member replaces its index, or refuses to start if the group cannot spare it.
A record beyond it is a torn write, as before.

**Cost.** Two more syncs for each flush and compaction, since [the size is durable](bug-manifest-size-lost-at-power-loss.md). The first start on an
older release's directory has no size to check.

**Alternatives and wrong guesses.** Refusing every invalid record would stop members after an ordinary power loss. Requiring the
write-ahead log that the manifest names, or continuous sequence numbers, needs Pebble's internal encoding of edits, and neither holds
after every recovery and compaction.

**Test.** `TestDamagedManifestIsRefusedAndTornManifestOpens` flips every bit and cuts at every byte.
`TestMemberThatExitsAtCorruptFileHealsAtNextStart` shows the replacement.
