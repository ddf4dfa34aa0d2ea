# A commit was acknowledged although no data node had stored its witness

**Found by.** A review of the [witnesses against rolled-back disks](unwitnessed-rollback.md).

**How it showed.** With all data nodes down or stalled for 1 s, a DELETE got 204 and the leader only logged a warning. A rollback of the
metadata disks could then revive the object, and no process would ever notice.

**Cause.** A round that reached too few nodes counted as a success, so that deletes would work without data nodes.

**Fix.** Such a round fails the commands of S3 clients with an unknown outcome. The gateway repeats the batch, which starts another
round, and answers 503 after 4 s. A round needs two nodes, or one if only one is up or the cluster keeps one replica. That is never
more than a PUT needs, so P6 holds.

**Cost.** Deletes and changes of tags and buckets get 503 while every data node is down, or while all but one of those that are up
stall. A cluster that no data node has joined needs no witness.

**Alternatives and wrong guesses.** Requiring only the nodes that are up changes nothing, because stalled nodes are declared down within
the gateway's 4 s.

**Test.** `TestDeleteIsNotAcknowledgedWithoutWitness`.

`TestMutationAbandonedBehindProxyUndoesNoLaterOne` held a write back by pausing all three data nodes, and expected a delete to succeed meanwhile. It now resumes two of them before the delete, and the third holds the write back just as long.

## Three more paths

A second reading found the same mistake in three places.

| How it showed | Fix and cost | Test |
|---|---|---|
| An admin command succeeded while all data nodes were down, and a rollback undid it. It was thought that such commands must succeed in order to bring nodes back, but it suffices that they take effect | The command fails after 4 s with an unknown outcome. `open`, `background` and `object drop-lost` are exempt: they are used while data nodes are down, and their loss only brings back a refusal or a former rate | `TestAdminCommandIsNotAcknowledgedWithoutWitness` |
| A repeated multipart completion got 200 from a read alone, although the first may have got 503 for lack of a witness | The repetition commits a command that changes nothing | `TestRepeatedCompletionIsNotAcknowledgedWithoutWitness` |
| For up to a second after its directory was replaced or unmounted, a data node wrote witnesses into the new directory and acknowledged them | One `stat` of the lock file after each write | `TestRecordInAReplacedDirectoryIsNotAcknowledged` |
