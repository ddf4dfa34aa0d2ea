# `check-erased` missed tags that no change of tags in format 4 had removed

**Found by** the review of [the first fix](erasure-misses-sealed-tags.md).

**How it showed.** The check named no bucket although blobs held a tag that was removed during a re-encryption, during a copy onto itself, by an `undo` after a re-encryption,
or before format 4. It also missed the metadata that release 0.3.0 had replaced by a copy that moved no bytes.

**Cause.** Only the command that changes tags compared them with those of the blobs. Three other commands also join tags to blobs, and the earlier formats recorded nothing.

**Fix.** All of those commands use the same comparison, and a re-encryption tells the index which tags it has sealed. The upgrade to format 4 records the write generation.
For a version whose last blob is older, the check reads the descriptor from a data node and compares tags and headers. An unreadable descriptor is a holder, and so is a format below 4.

**Cost.** One disk read for each version from before format 4 under the prefix. The index cannot know what such a version's blobs held when it releases them, so the check then needs `--versions-gone`,
as it does for a time before the upgrade. A removal whose time is unknown counts from the time of its version.

**Rejected.** The former test expected the index to mark the old version by itself. In format 3 an upload without tags and one whose tags were removed leave the same manifest,
so it would have to mark all, and no upgraded cluster would pass before a full re-encryption.

**Tests.** `TestErasureCheckFindsATagRemovedBeforeFormat4` in `test/upgrade`, and `sealed_tags_test.go` in `internal/meta/index`.
