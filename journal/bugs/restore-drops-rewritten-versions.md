# `finish-restore` dropped versions that were rewritten after the backup

**Found by** an independent test of shared copies.

**How it showed.** Ten photos were moved before the backup, and a gateway gave them their own blobs after it. After `restore --accept-loss` they got 404, and their bytes were among the unknown uploads in `salvaged-BUCKET`. A re-encryption had the same effect.

**Cause.** The restored index names the former blobs, which had been collected. The search for a version's bytes ignored the later blobs, although their descriptors name that version.

**Fix.** Before it drops a version during a restore, the command searches the disks for a whole upload with that version's ID, digest and size. It stores those bytes again under the version, which keeps its ID, date and attributes. The salvage then does not export them.

**Cost.** If any version lacks its blobs, the disks are scanned twice. `restore --dry-run` does not scan them, so it still lists such a version as without bytes.

**Test.** `TestVersionsOfTheBackupSurviveTheirLaterReencryption`.
