# An upload stayed `incomplete` after its late disks had returned

**Found by.** The second independent test of the operator's tools.

**Symptom.** Two nodes that had joined after the backup missed `finish-restore`. After their return and a second run, 27 of 60 keys kept their outdated content.

**Cause.** Salvage stored its verdict with the salvaged version, and no later run counted the copies again.

**Fix.** [Counting the disks that the backup does not know](replaced-disks-hide-uploads.md) avoids the wrong verdict in that case, but not after a cancelled retirement or a corrupt copy.
The salvaged version now lists the copies that were found. A later run adds its own, since collection may have removed the earlier ones, and writes the version again.

**Alternatives.** A receipt that overrides the mark would be lost in the next restore, while the mark would survive on the disks.

**Cost.** The upload is copied a second time.

**Test.** `TestIncompleteUploadReturnsOnceALateDiskHasAnotherCopy` in test/salvage.
