# A restarted metadata group waited for dead nodes whose addresses were reused

**Found by** the independent test of the core. The check for rolled-back disks had introduced it.

**Symptom.** Three data nodes were dead and repaired, and nodes with other names had their addresses. After a restart of all members, every request got 503 until `member confirm`.

**Cause.** The check looked the silent nodes up by address, so each dead node counted as its running successor. A round of witnesses had the same mistake:
until a replaced node was declared down, its successor could be called twice, and count as two copies.

**Fix.** The check counts nodes, and a round calls each address once.

**Tests.** `TestRestartedGroupIgnoresDeadNodesWhoseAddressesWereReused` and `TestWitnessRoundCountsAReusedAddressOnce`.
