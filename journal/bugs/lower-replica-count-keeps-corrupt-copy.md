# A lower replica count kept a corrupt copy and deleted the intact ones

**Found by** an independent test that recreated public reports of other stores.

**Symptom.** One of four disks had damage that nothing had read yet. `replicas 1 --wait` succeeded, and within 25 s some objects had no valid copy.

**Cause.** The move that removed the surplus owners released them on the old confirmations of the others. A confirmation compares catalogs, and reads no bytes.
Every other release follows the writing of new copies, whose checksums are verified: a move copies the blobs, and a stripe is encoded from members that were read and checked. Only a decrease wrote nothing.

**Fix.** From format 6 on, such a move puts a `Verification` into the partition's record. The former owners stay until every owner has read all its copies from the medium and reported that.
An owner that finds damage first reports a loss, which revokes its confirmation until it has repaired the blob from the former owners. `replicas --wait` includes this, and the command refuses a decrease in an earlier format.

**Cost.** A decrease reads every remaining copy once, with a seek for each blob, and frees its space partition by partition. A node that restarts reads its unfinished partitions again.
A partition with a blob whose copies are all corrupt keeps its surplus owners until `object drop-lost`. The record has a further encoding.

**Options that were rejected.** Revoking the confirmations of the remaining owners needs no new field. But the controller replaces an unconfirmed owner whose disk is full, and full disks are the usual reason for a decrease.
A report of damage would also have erased the sign that the rest was still unread. An `fsck --deep` within the command would be days old when the last partition is released, and would end with the terminal.

**Tests.** `TestLowerReplicaCountRepairsUnnoticedDamageBeforeItDeletesACopy` in `internal/data/reconcile`, and `TestSurplusOwnerStaysUntilEveryOwnerHasReadItsCopies` in `internal/cluster/ring`.
