# A restored cluster is closed

## Problem

Make a public photo private after a backup, and restore. Three seconds later an anonymous GET had status 200. Revoked access keys worked again too.

## Options

| Option | Verdict |
|---|---|
| Tell the operator to stop the gateways | Rejected. It leaves the unsafe default, and the operator needs a gateway to correct the ACLs |
| A flag in the state that gateways check | Not built. A gateway of 0.2.0 beside a restored backup of format 2 would ignore it |
| The index refuses the lookup of buckets and access keys | Chosen (654647c) |

A new lineage invalidates every gateway's cache, so each request must ask for its bucket or key, and the index refuses there. That covers forms, presigned
URLs and optimistic PUTs without any code in them. The same GET now has status 503. `restore` refuses members of an older release, which would ignore the flag.

The operator's own key is admitted by ID. Admitting every key that was created after the restore needs no option, but importing a lost application
key would then let the application in.

Lifecycle rules wait too, because the backup may have a rule that was removed later, and an expiry cannot be undone.

## Found on the way

An admitted request put its bucket into the gateway's cache, from which an anonymous request could then have been served. Gateways now cache nothing
from a closed index. A test then showed that CopyObject looked up its source without the access key, and was refused.

Two restores of one backup assigned the same IDs, because each added a constant to the last one. A lineage is a time in milliseconds, so IDs now start
at 4,096 times the lineage. Their varints grow from 6 bytes to 8.
