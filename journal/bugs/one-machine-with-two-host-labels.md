# The status called a machine with two host labels expendable

**Found by** a review of the manual, which called it a limit.

**Symptom.** One disk of a machine had a mistyped `--host`. That machine held two copies of some objects, and the status said that any host could be lost.

**Cause.** The label was the only evidence of a machine.

**Fix.** If data nodes with one address state different hosts, and the cluster has another address, `Can lose` names no domain, and the status names the address and the remedy.

**Cost.** A needless warning for machines behind one NAT address.

**Test.** `TestMachineWithTwoHostLabelsIsNotCalledExpendable`.

**Still open.** Placement follows the labels, as `TestKnownBugMachineWithTwoHostLabelsHoldsTwoCopies` shows. None of these was built: cloned images share `/etc/machine-id`, the boot ID changes with each reboot and would move data, and
a NAT address would merge real machines. A mistyped zone or rack on all nodes of a host looks exactly like a new one.
