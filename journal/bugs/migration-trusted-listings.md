# check-migration trusted both listings

## It failed exact copies

SeaweedFS lists `17/small.jpg` before `17.jpg`. The check merged two listings that it took for sorted, and reported such a key as both missing and surplus.

An entry now waits in a Pebble database until the other listing has its key. Sorting both listings first would also bound the memory, but would
compare nothing until billions of keys had been listed. A key that only one store lists is requested from the other, since a listing can omit or repeat a key.

The mirror's scan had the same fault: it continued with StartAfter, for which SeaweedFS skips keys. It now stores the continuation token.

**Test.** `TestResultDoesNotDependOnTheOrderOfTheListings`.

## It passed without a comparison

With `old:photos/a` and keys such as `a3f9.jpg`, rclone copied nothing and the check exited with 0. It now exits with 2 in each of these cases:

- It has compared no object.
- A path without a final slash is also the start of an object's name.
- A page is truncated without a continuation token, as at a store that has only the first version of ListObjects, or is no listing at all.
- Both names lead to one bucket: the names are equal, no listed time differs, and neither does the bucket's time of creation.

**Test.** `TestCheckFailsIfItsComparisonIsIncomplete`.
