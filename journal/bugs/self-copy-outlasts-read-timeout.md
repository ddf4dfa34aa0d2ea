# A large copy onto itself outlasts the client's read timeout

**Found by** the independent test of the clients and connectors.

**How it showed.** With a read timeout of 0.5 s, all four attempts to change the type of a 512 MiB object failed. By arithmetic, boto3's default ends at about 19 GiB.
Release 0.3.0 answers in 0.1 s.

**Cause.** Such a copy [writes every byte](restore-loses-copy-onto-itself.md), so that a restore cannot lose it, and has no size limit. The gateway sends nothing meanwhile.

**Failed attempt.** In 8300e14, a copy above 64 MiB got status 200 after 100 ms, and then spaces, as in S3. A later failure aborted the response, because minio-go has taken
S3's error document after status 200 for a success. The independent test of that change found worse bugs, so it was reverted:

- boto3 repeated a copy whose 412 had become an aborted response, and so made another client's new, private upload public.
- The JavaScript SDK v2 never reported the failure, and an HTTP/1.0 client behind nginx took it for a success.
- A false `If-Match` never got 412, and the version ID was missing if versioning began during the copy.

**Test.** `TestKnownBugSelfCopyOutlastsAReadTimeout`.

**Outcome in release 0.5.0.** Since 59c81a88, such a copy moves no bytes. `TestSelfCopyMovesNoBytes` replaced the test above.
