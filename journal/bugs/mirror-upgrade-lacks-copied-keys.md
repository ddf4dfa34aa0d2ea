# With a directory of release 0.3.0, a gap left a deleted key at MinIO

**Found by** the independent test of recent fixes.

**How it showed.** Two deleted thumbnails stayed, and the status was clean.

**Cause.** That release stored no copied keys, and nothing added them before the scan that needed them.

**Fix.** The first start with such a directory lists the source's keys and stores them, without a comparison.

**Cost.** The status shows a comparison and a growing lag meanwhile, unless the destination sends its lineage.

**Test.** `TestUpgradedMirrorRecordsItsCopiedKeys`.
