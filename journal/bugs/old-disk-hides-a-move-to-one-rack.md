# One old disk hid the log's move to a zone of one rack

**Found by** an independent test of [the early move of the log](lost-log-nodes-stop-changes.md).

**How it showed.** Zone a, of two racks, failed. The log moved to zone b, of one rack and four nodes, and a DELETE was acknowledged. Zone b and the members then lost power.
Zone a returned, with one node of zone b on disks from before the failure. `restore` called its result exact, and the object was back. Members on old disks served it too.

**Cause.** A search refused to do without that zone only if all its nodes were silent. After one answer, the others passed as one of three racks.

**Fix.** A restore and a cold start also wait while the silent nodes are most of such a zone, and at least the replica count. The leader's rule for a move is unchanged, so the difference is a margin for disks that were rolled back.

**Cost.** In two zones with three or more racks, a restore and a cold start need half of the nodes of a zone that is a single rack, unless fewer than the replica count are silent.

**Rejected.** Waiting for any N silent nodes in one of two zones would let three failed disks of a hundred block a cold start.

**What remains.** Old disks can still hide a move if all other nodes that know of it are few enough to be tolerated. The search then gets the same answers as after the plain loss of those nodes.

A node with a new tail file counts as heard too, although it has lost its notice. Its data disk has a witness of the move only some seconds later. `TestKnownBugNewTailFilesHideAnEarlyMove` shows the result of a power loss in between.
Counting each such node as silent would refuse restores after any earlier replacement of an SSD, because the node does not say when it lost its file.

**Test.** `TestSearchWaitsForTheMajorityOfAZoneWithOneRack`.
