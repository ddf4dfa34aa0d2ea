# A third restore duplicates a re-encrypted upload

**Found by** the independent test of recent fixes.

**How it showed.** A backup from between `salvage` and the copy back was restored twice, each time after re-encryptions. One PUT then had two versions. The current content was right.

**Cause,** from the code and a unit test. Each copy back gives the salvaged copy another version ID. Its re-encryptions therefore have one `ReplacedSalt` and different `ResealedVersion`s, as those of two versions that share blobs do. `removeReencryptedDuplicates` and the receipts of `isSalvagedUnderAnotherSeal` let a salt stand for one version, and ignore that the two never existed in one index.

**Fix.** None, and none was tried. A salt could be matched once for each branch of the restore history.

**Test.** `TestKnownBugThirdRestoreDuplicatesAReencryptedUpload` covers the assembly of the uploads.

**Dropped test.** A cluster test with a grace period of 15 minutes showed the duplicate in 3 of 6 runs. So it needs no collected blobs, which was the first guess. With a re-encryption before only one of the two restores it did not show, in one run each. Why runs differ is not established: `hasPendingCopy` may hide the duplicate if that is handled before the receipt of its salt is written.
