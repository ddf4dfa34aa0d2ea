# Date conditions missed some changes

**Found by** the independent test of clients and connectors.

**How it showed.** `If-Modified-Since` gave 304, and `If-Unmodified-Since` passed, after the newest version was deleted by its ID. They also did after an
overwrite within the same second.

**Cause.** Both compared only the current version's `Last-Modified`, which has whole seconds, and is older than the deleted version's.

**Fix.** From format 4 on, a version records when a removal made it current. A date after its own and up to that time counts as modified, unless the request
names the version. Its own `Last-Modified` stays valid, so a client that has just read it gets no 412.

**Cost.** Up to 7 bytes in the manifest of such a version.

**Two objects of one second** give the client the same date, so the store receives the same request for both. The later one now has a flag, and its own date then counts
as modified. The index keeps the date of an object that is deleted within its second in a row that keys share, so that a new object of that key gets the flag too.
The cost: for such an object, a client that sends the `Last-Modified` that it has just read gets no 304, and gets 412 for `If-Unmodified-Since`.

The earlier of two such versions gets the flag when the later one is added, and so does a backdated version. Setting it only at a promotion missed a later version that was removed while noncurrent.
A first version set that flag before format 4 too, and the members diverged in `TestRollingUpgradeKeepsEveryAnswerRight`.

| Alternative | Why not |
|---|---|
| Give each version of a key a later second | A key that is written often gets dates far in the future, and `undo` would select the wrong versions |
| Do so only in the header, by at most a second | It would differ from the listing, and a third write in that second is missed again |

**Tests.** `TestAPI/DateConditionSeesReturnOfOlderVersion`, `TestAPI/DateConditionSeesOverwriteWithinOneSecond`,
`TestAPI/DateConditionSeesARemovedNoncurrentVersionOfTheSameSecond`, `TestAPI/DateConditionSeesARemovedVersionBehindADeleteMarker`.
