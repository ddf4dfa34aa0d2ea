# The history check of release 0.6.0

An independent test wrote its own load and checker. The checker treats each key as an atomic register, and compares events, inventories, quotas and locks with the recorded requests. It must also find planted errors in each run.

The faults are kills, pauses, partitions, the loss of a zone, power losses that drop unsynced writes, empty and rolled-back disks, emptied SSDs, replaced members, interrupted snapshots and restores,
changes of the replica count and of weights, re-encryption, coding and a failing webhook.

| Code | Runs | Result |
|---|---|---|
| Before the release's fixes | Nine on four layouts, with 239 faults and 419,000 requests | No lost data and no wrong answer |
| After the release's fixes | Four of 240 s: with SSDs, with two zones, plain and coded. They checked 116,367 operations | No violation |
| After further fixes | Four of 180 s on the same layouts. They checked 137,043 operations | No violation |
| With the backpressure of the recovery log | Four of 180 s on the same layouts. They checked 99,296 operations | No violation |
| After the changes for speed | Two of 100 s, with SSDs and with two zones. They checked 40,749 operations | No violation |
| The same, in another independent test that also checked ACLs, policies, tags, buckets and access keys | Ten with 151 faults, including overload and full disks. They checked 987,682 values | No violation |
| After the last change to the servers, which includes the early move of the log and the records of copies | Four of 150 s on the first four layouts. They checked 76,159 operations | No violation |

One process sends only 150 to 300 requests a second. The check has no wrong clocks, held requests, lifecycle rules, tags, ACLs, lossy restores or upgrades, and it searches for no single order of all keys.
Directed tests, not this check, found the [bugs](bugs/README.md) of this release.
