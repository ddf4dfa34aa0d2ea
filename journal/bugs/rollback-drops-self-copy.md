# `restore --until` dropped an object that was later copied onto itself

**Found by** the independent test of [the fix for such copies](restore-loses-copy-onto-itself.md), which had caused it.

**How it showed.** A client changed only the metadata of an object. After the grace period, a restore to an earlier time left the key absent.

**Cause.** The copy has new blobs, and the former ones were collected. Salvage repaired a version only from its own copies and from re-encryptions.

**Fix.** Any later upload of the key that has not failed, and has the same content, gives the version its bytes back.

**Cost.** Up to three more lookups for each salvaged key. The list that `restore` prints needed [its own fix](restore-lists-repairable-object.md).

**Test.** `TestRollbackKeepsAnObjectThatWasLaterCopiedOntoItself` in `test/salvage`.
