# The loss of the log nodes stopped changes for the repair delay

**Found by** independent tests of the core, one with more data nodes than log nodes and one with two zones of which one was a single rack.

**How it showed.** The log nodes lost their write quorum while enough other data nodes ran. Every change got 503 for ten minutes. The fault tests missed it, because their repair delay is 3 s.

**Cause.** The log left a set without a quorum only once its nodes were dead. That timer proves nothing. What makes a move safe is that every later search hears a node that knows of it.

**Fix.** While the log leaves such a set, each frame up to the change also goes to the tail files of other data nodes, as a *notice*. A search that hears one of them waits for the next set, by the rule that it had already.
The leader moves on once the nodes that have synced the notice are a set whose silence no search tolerates. One function, `lognodes.IsSilenceTolerated`, decides that for the leader, the cold start and the restore.

- A search uses the map of the index that it has, which may be that of any entry from the frame before the last. So the rule must hold in each of those maps, and every member keeps them in memory.
- Only nodes that are up in such a map count. A cold start therefore waits for no node that had failed earlier.
- One of two zones must serve alone, so a restore no longer tolerates its silence, even if it is one of three racks.
- If the best set of log nodes has no working quorum and such a move is possible, the absent nodes lose their positions. In format 5 they keep them.

**Cost.** A cold start of a cluster with more data nodes than log nodes waits until the silent nodes that were up are at most one domain and a ninth of all. A cold start and a restore wait for a zone of one rack, as they did for any other of two zones.
A move costs a sync on the other data nodes for each remaining frame. It needs format 6. A tail file's answer names its disk.

**What keeps the delay.** If the survivors are one of three racks, or otherwise so few that a restore must do without them, [no move is safe](../end-of-the-log.md#what-cannot-be-detected). Neither is one to nodes that were down at the last frame.
A leader whose process has started since that frame lacks the maps, and waits too. So does one that has since installed a snapshot, or applied eight changes of the map between two ticks.
Neither case is proven necessary. `TestKnownBugNodesThatHaveReturnedSinceTheLastFrameTakeNoNotice` and `TestKnownBugRestartedLeaderKeepsLogNodesThatAreDown` show them.

**A missed map.** A review found that members sampled the map at each tick. One could miss an outage that began and ended between two ticks, and then count nodes for which a group that is rolled back into that outage would not wait.
The index now records the map and the log nodes after each entry, and keeps the last eight changes in memory. A member whose history does not join that list discards its history.
`TestOutageBetweenTwoTicksCountsForTheNotice` and `TestRecentPlacementsHaveEachChangeOfOneTransaction` show this.

| Option | Verdict |
|---|---|
| Treat a node that is down as dead | Rejected. Moves that a restore can miss would begin after seconds |
| Store the move's witness on every node | Rejected. A witness tells its receiver that the entry is stored, so reads would be released before enough nodes knew |
| Let a cold start wait 2.5 s for heartbeats | Rejected. It is another timeout |
| Make a zone of one rack a write quorum | Rejected. The newest entries could then be in one rack at all times |

**Tests.** `TestUploadsContinueInAZoneWithOneRack` and `TestChangesContinueAfterTheLossOfEveryLogNode` use the default repair delay, and then require that a restore refuses the former nodes alone and is exact with all.
`TestNoColdStartMissesAnEarlyMove` and `TestNoSearchToleratesTheSilenceOfANoticeQuorum` try every subset of silent nodes.
