# The status called a machine with two host labels expendable

**Found by** a review of the manual, which called it a limit.

**Symptom.** One disk of a machine had a mistyped `--host`. That machine held two copies of some objects, and the status said that any host could be lost.

**Cause.** The label was the only evidence of a machine.

**Fix.** If data nodes with one address state different hosts, and the cluster has another address, `Can lose` names no domain, and the status names the address and the remedy.

**Cost.** A needless warning for machines behind one NAT address.

**Test.** `TestMachineWithTwoHostLabelsIsNotCalledExpendable`.

**Placement.** It still followed the labels. Each data node now states the boot ID of its kernel, and nodes with the same address and the same boot ID are one host, whatever their labels.
The test is `TestMachineWithTwoHostLabelsHoldsOneCopy`. This needs format 6, and such a cluster then moves the second copies. The warning stays, because the commands select nodes by their labels.

Neither value is enough alone: an address may belong to a NAT or be reused, and clones of a running machine share a boot ID. Cloned images share `/etc/machine-id`, and containers lack it. The boot ID only connects the
labels, so a reboot moves nothing on a machine with one label. One with two labels counts as two hosts between the registrations of its nodes after a reboot.

**What remains.** Nodes of one machine that also differ in their addresses look like two machines, as `TestKnownBugMachineWithTwoAddressesAndLabelsHoldsTwoCopies` shows.
A mistyped zone or rack on all nodes of a host looks exactly like a new one.

**Tried and reverted.** The nodes of one zone and rack with the same boot ID counted as one host, provided that a kernel remained for each copy. An independent test and a review found three faults.

- After a reboot, the former boot ID of a stopped container counted as a third kernel on two machines. The hosts merged, and 16 of 30 objects moved.
  That stopped when the first node to return replaced the former ID in every record, and running clones restated theirs.
- With two machines of three containers, 28 of 256 partitions still had all copies on one machine.
- The count of kernels was estimated from one rack. With one machine in one rack and four in another, 128 of 256 partitions had two copies on one machine.

Merging by the boot ID without any condition was not tried. Clones of a running machine share that ID, so the first clone to reboot would get a copy of every object.
