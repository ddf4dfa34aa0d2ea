# One failed part made the mirror send a whole multipart object again

**Found by** the independent test of the clients and connectors.

**How it showed.** Over a link that reset its connections every 15 s, an object of 200 MiB had no copy after 1,072 MB.

**Cause.** The first error of a part aborted the upload.

**Fix.** A part gets four attempts unless it is refused.

**Test.** `TestFailedPartIsRepeatedWithinItsUpload`.
