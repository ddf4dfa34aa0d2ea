# A new object passed the date conditions of a deleted one

**Found by** the independent test of recent fixes, in two forms.

**How it showed.** With the date of a deleted object, `If-Modified-Since` got 304 and `If-Unmodified-Since` got 206 for its replacement:

- in plain use, after a version and then its predecessor were removed, and the key was written again within that second;
- after a PUT through a gateway that was 3 s fast, and a DELETE and a PUT through another.

**Cause.** A row of `TableHiddenDate` had one date for all its keys, which any later delete replaced, even by an earlier date. It was compared only for equality.

**Fix.** The row keeps the highest date of each key until the members' time has passed it. A new version is not dated before it, so only equality remains to be marked.

**Cost.** A delete no longer resets a date that a fast gateway put in the future. While the table has such a date, each write reads one more row.

**Limit.** A row holds 16 keys, and there are 262,144 rows. An evicted date still marks an equal one, but raises no timestamp, because it would do so for unrelated keys too.

**Tests.** `TestRemovalOfAnOlderVersionKeepsTheHiddenDate`, `TestNewObjectIsNotDatedBeforeADeletedOne`.
