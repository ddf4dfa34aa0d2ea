# An undo published an object that its owner had just made private

**Found by** the independent test of the operator's tools.

## How it showed

While an undo ran, the owner made an overwritten key private. The undo reached the key later, skipped nothing, and made the earlier public version current.

## Cause

The undo recognized a client's change only by a new version.

## Fix

From format 4 a change of tags or ACL renews the log index in the current version's row. The undo's command fails if that index follows the start of the run, and the key counts as `skip`.

**Cost:** none on the request path.

## Rejected

The table of recent changes is exact only for one or two grace periods, and an undo can run longer.

## Test

`TestUndoSkipsAKeyWhoseACLChangesMeanwhile` in `test/deletions`.
