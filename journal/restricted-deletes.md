# Keys that may not delete, or not destroy

## Problem

A `--deny-deletes` key could give an object the tag that a lifecycle rule expires. And an application that must delete photos had the
right to destroy every version, so versioning did not protect against its bugs or a leak of its key.

## Tags

| Option | Verdict |
|---|---|
| Refuse only tags that a current rule selects | A rule that is added later would still expire them |
| Refuse every change to an existing object's tags | Chosen. Tags that come with an upload stay allowed |

## `--deny-destroy`

| Option | Verdict |
|---|---|
| Refuse only deletes that name a version, as the S3 permission `DeleteObjectVersion` does | Without versioning, a plain delete or an overwrite still destroys |
| Refuse all writes unless versioning is enabled | The gateway's view of the bucket can be out of date when a long upload commits, and new keys destroy nothing |
| A condition that the index evaluates at commit | Chosen: `Condition.IfReversible` fails if the command would replace the null version. It needs format 3 |

`--deny-deletes` allowed an overwrite [until release 0.4.0](bugs/deny-deletes-key-overwrites.md). The two flags combine.
