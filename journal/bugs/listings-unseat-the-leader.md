# A flood of ListBuckets or ListMultipartUploads unseated the leader

**Found by** an independent test of the limits.

**How it showed.** With 10,000 buckets, 600 clients sent ListBuckets with `max-buckets=1`, and 43 of another key's 93 requests got 503. With 64 clients that listed 1,000 uploads of 12 KB of attributes, 15 to 40% did.
The group lost its leader repeatedly.

**Cause.** Each caller stated the cost of its own query, and the member had its own list of the queries that it limits. ListBuckets was in neither, and always sorted and sent every bucket.
A page of uploads was charged as 1,000 rows, although it carried 12 MB of attributes that no response shows.

**Fix.** `Query.EstimateRowCount` is the one source for the gateway's charge and the member's limit. Two changes make that count true:

- ListBuckets asks for a range of the names, which a member sorts once for each configuration. If the caller's rights hide too many of them, it asks again for all, and pays for all. The answer is from one view either way.
- A page of objects or uploads ends once 4 MiB of rows were read for it, and uploads are sent without their attributes.

The list of access keys for PutBucketPolicy is now charged too. In one run of each flood, none of the other key's 765 and 1,873 requests failed, and the leader stayed.

**Cost.** A page whose rows average over 4 KiB has fewer than 1,000 entries, as S3 allows. A member of 0.5.0 ignores the range.

**Tests.** `TestListBucketsReadsAndChargesOnlyWhatItNeeds`, `TestBucketRangeSelectsOnePage`, `TestPageOfLargeRowsEndsEarlyAndOmitsAttributes`.

**Rejected.** Charging the bytes after the answer would keep the pages full. But the gates limit the work in progress, so a charge for finished work slows nobody.
