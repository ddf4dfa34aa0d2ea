# Documents differed from Amazon S3's in values that clients act on

| Difference in release 0.4.0 | Who noticed | Now |
|---|---|---|
| Listed times had milliseconds, and `Last-Modified` has none | A sync client downloaded every object on every run | Every time in a document has whole seconds |
| GetObjectAttributes appended the part count to a composite checksum | A verifier compared it as a string | The digest alone |
| Errors had no `Condition`, `Key`, `ActualObjectSize` and the like | s3fs raised the wrong exception | They have them |
| The refusal of STS had S3's error document | The AWS CLI printed "Unknown" | It has that of the query protocol |
| A listing refused `Version=2006-03-01` | Libcloud could not list | A read ignores a parameter that has a value |

The sources disagree on the checksum. Amazon's API reference calls the field a Base64 digest, and ceph/s3-tests expects the suffix. The reference won.

The first version of the last fix ignored every parameter with a value, as Amazon S3 does. An existing test objected, rightly: a client that sends
`suffix=.jpg` and deletes what it gets would delete everything. Parameters that narrow a listing in some store, in any letter case, are still refused.
