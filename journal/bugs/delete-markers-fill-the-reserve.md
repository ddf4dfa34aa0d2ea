# Delete markers used up the reserve of the metadata disks

**Found by** an independent test of the limits.

**Symptom.** The metadata disks were at their reserve, and a client deleted keys in a versioned bucket, as the error for uploads suggests. About 120,000 markers with long keys
took the remaining 135 MiB, and a majority of the members exited.

**Cause.** Only uploads checked for space. Markers, buckets, their settings, access keys and undelivered events all add rows too. A snapshot was also fetched if it only just fitted.

**Fix.** From format 6, all of these share a budget of 16 MiB for each shortage. Markers that hide nothing stop at 4 MiB and the others at 12 MiB, so an operator can still add a key
or a rule. A command that removes as many rows as it adds is never refused, so a removal works beside one destination that is down. No event is dropped for space.
Lifecycle rules add no markers meanwhile, the record of destroyed versions is cut to 16 MiB, and a snapshot must leave half of the reserve free, or its own size if that is less.
The first version demanded that half for any snapshot. An independent test of the fix showed a member that refused one of 33 KB for ever.

**Options that failed.** Refusing every marker keeps an owner from hiding a photo. Allowing one marker for each object can still double the index. Requiring the whole reserve for a
snapshot makes a member of a full group impossible to replace with an equal disk.

**Cost.** In a long shortage, deletes without a version ID fail in versioned buckets. `undo` may report more keys as `unknown` afterwards.

**What remains.** Each delete also leaves a row of about 25 bytes for two grace periods, which orders it against delayed writes. A removed object makes up for it, and [the other deletes are bounded separately](deletes-grow-a-full-index.md).

**Tests.** `TestFullIndexBoundsMarkersAndSettingsAndTakesRemovals`, `TestFullIndexBoundsUndeliveredEventsAndDropsNone`, `TestLifecycleAddsNoMarkerToAFullIndex` and
`TestFetchLeavesItsSpareBytesFree`.
