# An undo published an object that was private at its time

**Found by** the independent test of the operator's tools.

## How it showed

A version was private at the undo's time, became public, and was deleted. If the index no longer had the state of that time, the undo returned a public object.

## Cause

The outcome `unknown-attributes` took the version's last ACL.

## Fix

Such a version returns as private.

**Cost:** the operator must publish the named keys that were public.

## Test

`TestUndoPublishesNoVersionWhoseACLIsUnknown` in `test/deletions`.
