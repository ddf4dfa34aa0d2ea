# Huge pages let a metadata node exceed `--memory`

**Found by.** A long run under load, described in [Huge pages and the heap limit](../huge-pages-and-the-heap-limit.md).

**How it showed.** A member grew by 170 MB in ten minutes while its live heap stayed the same. Advising only three quarters of the heap
slowed that growth, and did nothing on a kernel whose setting is `always`.

**Cause.** The runtime keeps its limit by releasing single pages, and `khugepaged` refills them.

**Fix.** A metadata node turns huge pages off for its process with `PR_SET_THP_DISABLE`, which overrides every setting.

**Cost.** More page faults and address translation on metadata nodes. That cost was not measured, and the long run was not repeated.

**Test.** `TestMetadataNodeGetsNoHugePages`.
