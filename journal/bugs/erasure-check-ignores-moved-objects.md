# `check-erased` certified a returned object that had been moved

**Found by** an independent test of [the fix for returned objects](erasure-check-ignores-returned-objects.md).

**How it showed.** `restore --revert` brought a deleted photo back, and a client moved it to another key. The check exited with 0 while a GET returned the photo.

**Cause.** Only a copy onto the same key inherited the mark of a returned version.

**Fix.** CopyObject and UploadPartCopy pass the mark on, whether or not the copy shares its blobs.

The mark also told an undo which versions an earlier run had added, and so with which time it can be reversed. A client's copy would have made that time too early.
A marked version now counts only if its key already has the state that the undo would give it.

**Cost.** About 7 bytes in such a copy. A client that downloads a returned photo and uploads it again makes a new object, which the store cannot tell from any other upload.

**Tests.** `TestCopiesOfAnObjectThatWasBroughtBackAreHolders`, `TestReversalKeepsACopyOfAVersionThatAnUndoHasAdded`.
