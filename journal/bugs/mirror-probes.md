# The mirror's probes refused long keys and blocked deletes

**Long keys.** A probe rounded a key's length up to the next power of two, minus one, so that few probes were needed. SeaweedFS with versioning keeps names of up to 246 bytes,
so the probe of 255 bytes failed for every name from 128 bytes on. A probe now has the key's own length, which allows fewer than 2,000 of them.
`TestNoRequestChangesAnotherKeysObject` has a store with a limit of 200 bytes.

**A full store.** A delete needs the probes of its key, a probe needs space, and the results were only in memory. After a restart, a full store therefore
never received the delete of `IMG_0001.JPG`. The queue now keeps a digest of each passed probe. A change of an existing object relies on it, and a creation tests the store
again in each process, as before. The test is `TestRestartedMirrorDeletesAtAFullForeignStore`.

## A full destination held deletes back

A destination had room for 150 of 200 objects, and the source then deleted 130 of those 150. Two minutes later none of the deletes had been sent:
all 16 workers were waiting for space. With the default concurrency, that takes 2,048 waiting uploads.

| Option | Why it was not built |
|---|---|
| Move a waiting upload to the lane of retries | Every overload would rewrite the queue, and a delete would still wait for one failed upload of each earlier change |
| Add each delete to the lane of rechecks too | A key that is uploaded again blocks a worker of that lane as well |
| A lane whose workers never upload | It is the right design, but it changes the stored counters, the lag and the proof of erasure |

**Fix.** While all workers wait at an overloaded destination, one more goroutine reads ahead in the lane and applies the deletes and the changes of ACLs. It removes no task,
so nothing stored has changed, and the lag and the proof of erasure still rest on the same tasks. A key now enters the table of workers only when it has one:
before, the first key that waited for a worker could be served by no other lane. The test is `TestDeleteFreesAFullDestinationBehindWaitingUploads`.
