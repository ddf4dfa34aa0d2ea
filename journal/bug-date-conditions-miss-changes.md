# Date conditions miss some changes

**Found by** the independent test of clients and connectors. It is open.

**Symptom.** `If-Modified-Since` gives 304, and `If-Unmodified-Since` passes, after an overwrite within the same second, and after the
newest version was deleted by its ID.

**Cause.** HTTP defines both as a comparison with the current version's `Last-Modified`, which has whole seconds and belongs to that version.

These options were judged on paper, and none was built:

| Option | Why not |
|---|---|
| 304 only for exactly the `Last-Modified` date | It breaks clients that send the time of their last download, and two versions still share a second |
| Give each version of a key a later second | A key that is written often gets dates in the future, which HTTP forbids |
| Store when a version became current, and compare that | It removes only the second case, and a client that sends the `Last-Modified` that it has just read would get 412 for good |

**Test.** `TestKnownBugDateConditionMissesReturnOfOlderVersion` in `test/s3api`, which is expected to fail.
