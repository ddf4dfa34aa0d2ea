# A client's edit widened a lifecycle rule to the whole bucket

**Found by** the independent test of clients and connectors.

**Symptom.** A rule had a prefix and a size directly in `Filter`. After `mc ilm rule add` had added another rule, the first had lost its
prefix, and it destroyed objects outside it.

**Cause.** S3 allows one predicate outside `And`. The gateway accepted several and returned the document in that form. minio-go relies on
the schema, and wrote back only one.

**Fix.** The document is stored and returned with `And`, including one that an earlier release stored. A refusal would have broken working
programs and left the stored rules as they were. minio-go also drops `ObjectSizeLessThan` of 0 and a tag without a key, which turns a rule
that selects nothing into one that selects everything, so both are refused.

**Cost.** A gateway keeps a second copy of a lifecycle document once a client has read it. A stored rule with one of the two refused
predicates is returned as disabled.

**Tests.** `TestFilterSurvivesEditByClient` in `internal/gateway/s3/lifecycle`, and `TestAPI/LifecycleFilterIsReturnedUnderAnd` in `test/s3api`.
