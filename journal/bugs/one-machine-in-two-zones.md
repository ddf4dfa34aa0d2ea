# A machine whose nodes stated two zones held two copies

**Found by** an independent test of [the fix for two host labels](one-machine-with-two-host-labels.md).

**How it showed.** Each of three machines had data nodes in two of three zones. 22 of 30 objects were on only two machines. The status stayed `DEGRADED`, and said that the copies move by themselves.

**Cause.** The machine was one host, but in two zones. The planner needs a tree of domains. If most hosts have such a conflict, or its resolution costs a zone or rack, it takes equal host names for separate machines.
It did so even where the address and the boot ID showed one machine.

**Fix.** The map puts all nodes of such a machine into the zone and rack that most of them state, or the first one's at a tie. The planner, the repair, the log nodes and the status all read those domains.

**Cost.** Such a cluster moves copies once it has format 6, and may use fewer zones than its labels name. The status warns about the labels as before, and tolerates no loss of a zone.

**Test.** `TestMachineWhoseNodesStateTwoZonesOrRacksHoldsOneCopy`.

**Rejected.** Choosing owners that differ in both machine and zone label. It needs a planner without a tree, for labels of which some are certainly wrong.
