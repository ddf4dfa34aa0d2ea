# A member whose index differs

## Problem

Release 0.1.0 applied the format upgrade as a command without an operation. A member that crashed just after the upgrade, and was started once
with that release, diverged for good. It kept answering even after `member verify` had shown the difference.

## Decision

The batch that sets the format has that format as its version. Both released binaries stop at any version above 1, and every later one stops above
its own format. Syncing the index at the upgrade was rejected: a member that has stored the entry and not applied it would still skip it.

A member whose checksum differs from the majority's durably stops answering, proposing and providing snapshots.

| Option | Outcome |
|---|---|
| Discard its index and download a snapshot, as a corrupt member does | Rejected. An attempted rollback can make two of three members diverge in the same way, and the only right index would be destroyed |
| Never let it campaign | Rejected. If another member then fails and the divergent one has the longer log, nobody can be elected |
| Let it store the log, vote, and win an election only to transfer leadership | Chosen. Its log is right, since only the application of the log differed |

If no majority agrees on a checksum, every member keeps answering and the alert fires, because nothing says which one is right.
