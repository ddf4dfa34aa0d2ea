# Members from before a restore blocked the next one if the data nodes had new ports

**Found by** an independent test of restores.

**How it showed.** The members started on disks from before a restore, and the data nodes on new ports. The status advised `member confirm`, and `photostore restore` refused, because the group had a majority and was not fenced.

**Cause.** A cold start calls the data nodes at the addresses in its index and in their heartbeats. The former were outdated. The latter never counted, because each node knew of the later group.
So the search never read the frames that prove the members outdated.

**Fix.** Such a data node already announces its address to every member, for a restore. The search now uses the announcements too. An announcement supplies only an address, and only the frames decide about a fence, so an abandoned restore still fences no healthy group.

**Cost.** None.

**Test.** `TestMembersFromBeforeARestoreFindDataNodesOnNewPorts`.
