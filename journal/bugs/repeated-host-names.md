# Host names that repeat in each rack defeated the racks

**Found by** the independent test of the data plane's fixes. It was a regression of [the fix for one host that counted as two](one-host-counted-as-two.md).

**Symptom.** Three racks each had the hosts store-1 to store-3, which release 0.3.0 allows. The upgrade moved copies out of their racks, and the status could stay `SAFE`.

**Cause.** The planner put each name into the rack of its oldest node, and took the expected spread from the racks that remained.

**Fix.** It does so only for a minority of the names, and only if the owners stay in as many racks. Otherwise it follows the labels, as 0.3.0 did, and nothing moves.

**Cost.** The cluster cannot know whether equal names are one machine, so it is `DEGRADED` until a rolling restart has given them unique `--host` names.

**Rejected.** A plan that separates both the racks and the names would move data in the upgrade, and with three names in three racks no single vnode could move afterwards.

**Test.** `TestHostNamesThatRepeatAcrossRacksMoveNoCopyOutOfItsRack` in `internal/meta/controller`.
