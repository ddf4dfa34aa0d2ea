# Slow downloads of a large object took a gateway far above its memory

**Found by** an independent test at scale.

**How it showed.** 3,000 slow clients downloaded one object of 3,000 parts. A gateway with `--memory=512MiB` reached 1.2 GiB.

**Cause.** Each download kept the manifest that its lookup had decoded, about 270 KB, and no budget counted it.

**Fix.** The readers of an object of more than 64 blobs share one list of its blobs, and drop the list of its parts. The shared lists have a budget of a sixteenth of `--memory`.

**Cost.** Once that budget is used, the download of a further large object gets 503 SlowDown. At the default memory it holds about 3 million blobs.

**Tests.** `TestReadersOfOneObjectShareItsManifest`, `TestReaderOfAFurtherManifestNeedsMemory`.

**Rejected.** A charge without sharing would refuse most clients of one popular video. Looking the manifest up again for each range of blobs would fail the download of an object that has been replaced meanwhile.
