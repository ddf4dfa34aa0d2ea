# The inventory of a restored bucket never ran

**Found by** an independent test of inventories.

**How it showed.** `restore --until` brought back a bucket and the destination of its inventory. Each run then failed, because "the destination bucket has been deleted".

**Cause.** An inventory names its destination by ID, and a bucket returns with a new one.

**Fix.** After it has created a bucket, the command updates every inventory that names the former ID. It lists an inventory whose destination it has not created as `unchanged`, since that name may now belong to somebody else.

**Cost.** An updated inventory is due at once.

**Test.** `TestRestoreUntilReturnsTheDestinationOfAnInventory`.
