# After `clock set`, date conditions missed the change of a deleted key

**Found by** the review of the cluster time, which listed it as a limit.

**Symptom.** A key was uploaded and deleted while the cluster time was ahead, and uploaded again after `clock set`. For a client with the first `Last-Modified`,
`If-Unmodified-Since` passed, and `If-Modified-Since` gave 304 once that date had come.

**Cause.** A delete records its object's date only if a new object could get the same one. It cannot know that the time will step back.

**Fix.** From format 6, the index keeps the highest date that it has deleted and its largest forward step. `clock set` turns them into the range of dates that deleted objects
can have had beyond the new time. A condition with a date in that range treats every object from after the command as modified, unless the date is the object's own.

**Options that failed.** A row for every delete costs a write on a busy path. Without the lower end of the range, an error of a year would fail `If-Unmodified-Since` with the
present time for a year.

**Cost.** A condition with another date than the object's own can get a needless 200 or 412 while the clock passes through the range. A later `clock set` replaces a range that has passed.

**Tests.** `TestClockSetRemembersTheDatesOfDeletedObjects` and `TestObjectIsModifiedSinceTheDatesThatWereDeletedBeforeAClockReset`.
