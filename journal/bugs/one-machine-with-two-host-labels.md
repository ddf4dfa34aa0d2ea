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

**Two addresses.** Nodes that also differed in their addresses, such as containers without `--host`, still looked like two machines. Those of one zone and rack with the same boot ID are now one host too,
provided that a kernel remains for each copy. The copies are then on different machines whether the nodes are containers or clones. Clones only cost an uneven fill until their next reboot.
The tests are `TestMachineWithTwoAddressesAndLabelsHoldsOneCopy` and `TestClonesOfAMachineStayApartIfTheKernelsAreFewerThanTheCopies`.

**The limit.** With fewer kernels than copies the labels decide. Three containers of one machine and three clones of a running machine state the same boot IDs, addresses and labels. The clones need their labels,
and the containers have too few machines for any placement. A mistyped zone or rack looks exactly like a new one.
