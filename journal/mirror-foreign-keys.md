# Keeping keys apart at a foreign store

## The problem

A delete of the absent key `a.jpg/` removed `a.jpg` at SeaweedFS, and the status showed no failure. The mirror had a list of six key forms that
MinIO changes, and trusted every store with every other key. That was the third fix in this place, so the list had to go.

## What real stores do

These are single requests to SeaweedFS 4.18, MinIO and Garage, without the mirror.

| Request | SeaweedFS | MinIO | Garage |
|---|---|---|---|
| `/a` | Is `a` | Is `a` | Is `a` |
| `a//b`, `a/./b` | Are `a/b` | Refused | Kept |
| `a\b` | Is `a/b` | Kept | Kept |
| DELETE `a/` | Deletes `a`, although GET `a/` gives 404 | Kept apart | Kept apart |
| `a__XLDIR__` | Kept | Is `a/` | Kept |
| PUT `p/q` while `p` exists | `p` is listed as `p/`. Minutes after the delete of `p/q`, `p` was gone | Both are kept, and `p/q` is not listed | Kept |
| PutObjectAcl of `a/b` | Without versioning, replaces the object `b` by `a/b` | Correct | Refused |
| PUT `../a` | With versioning, creates a bucket | Refused | Kept |
| GET of the key `/` | | | Lists the bucket |

## Options

| Option | Result |
|---|---|
| Add the new forms to the list | Rejected. The table above has two forms that the report did not name |
| Store the key in each copy's metadata, and read it before a write | Rejected. It changes the metadata, and cannot see that `p/q` dooms `p` |
| Take the key that CreateMultipartUpload returns, as before | SeaweedFS returns `a/./b` unchanged, and MinIO refuses the request for `a/`, which it can store |
| Take the key of a NoSuchKey error | SeaweedFS returns `a//b` and `a\b` unchanged, and Garage sends none |
| List the key as a prefix, and require exactly that key | My first design, and not enough: MinIO lists `/a` for the prefix `/a`, and SeaweedFS `a//b` for `a//b`. They repeat the prefix |
| That, with a lock on a folded form of the key, and rechecks after a misdirected write | Rejected unbuilt. It repairs the damage, and does not prevent it |
| Probe a key of the same form under a random name, and also list each key | Chosen |

A probe is derived from the key: every run of ordinary words becomes a random name, and the irregular punctuation stays. It writes an object,
reads it, and lists it under the plain name. Case, Unicode, percent signs, length and nesting need a second key that must not disturb the first.
A store that fails a probe gets no key of that form, so the keys that it does get stay distinct without any lock. The listing of each key
catches what no probe can guess, such as a reserved ordinary word.

The real stores showed two mistakes in this design. The probe for `../a` left the bucket, so a probe now has a directory for each `..`. And a
harmless-looking 500 for PutObjectAcl was SeaweedFS looking for the object in the bucket's root, where it overwrites one of the same name. Every
comparison of a private object had sent that request. Each kind of request that changes an object in place therefore has a probe of its own.

A store that fails the nesting probes still gets the first of `p` and `p/q`. Refusing every key with a slash would have made SeaweedFS useless.

## Result and cost

40 such keys were written, overwritten and deleted in four rounds at each store, and also with versioning at MinIO and SeaweedFS. In every round, each key had an
exact copy or counted as failed, and no other key's object had changed. SeaweedFS kept up to two test objects that it cannot delete, whose
keys end in `/`, `/.` or `/..`.

A new object at a foreign store takes four requests instead of one. A photostore needs none of this. The first copy of 2,000 objects of
2 KB to MinIO took 2.5 to 3.0 s of the mirror's CPU time instead of 0.8 to 0.9 s, and 4.1 to 4.6 s of MinIO's instead of 2.0 to 2.6 s, in three alternating runs.

A store that ignores case gets no key with a capital, even without a collision. Two keys that only a reserved ordinary word confuses could still
collide if both are created at the same moment. None of the three stores has such a pair.

**Tests.** `TestNoRequestChangesAnotherKeysObject` has eleven normalizations. `TestMirrorToMinIO` and `TestMirrorToSeaweedFS` use the real stores.

## The keys that each store confuses

| Store | Keys that count as failed |
|---|---|
| Garage | A leading slash |
| MinIO | A leading slash, `//`, an element `.` or `..`, an element above 255 bytes, U+0000, and the ending `__XLDIR__`. MinIO also stores no ACLs |
| SeaweedFS | A leading or final slash, `//`, a backslash, an element `.` or `..`, and an element above 255 bytes, or above 246 with versioning. Without versioning, the later one of `photo` and `photo/thumbnail` too. SeaweedFS also replaces the type `application/octet-stream` by a guess |

An object above 5 GiB without parts gets another ETag, because it exceeds one PUT. Only a salvage by release 0.3.0 has made such objects.
