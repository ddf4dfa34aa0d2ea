# The mirror took a maintenance page for a successful write

**Found by** the independent test of clients and connectors.

## How it showed

A proxy in front of the destination answered every request with an HTML page and status 200 for 10 s. Three uploads, a delete, and changes of an ACL and of tags
never arrived, and the status showed no failure.

## Cause

The mirror checked only the status. The SDK also decodes any document as an empty listing or an empty set of grants.

## Fix

A successful response without `x-amz-request-id` needs other evidence. A document must have its operation's root element. A PUT must return the MD5 digest as its ETag,
or no body and an ETag that a HEAD then shows with the right size. A delete and a change of the ACL or the tags are read back. Anything else is a write without a definite answer.

Requiring the MD5 digest would refuse stores that encrypt with KMS, and requiring just any ETag would accept a static page.

**Cost:** none if the destination sends a request ID. Otherwise two more reads for each delete and each change of the ACL or the tags, and one for a PUT whose ETag is no MD5 digest.

**Limit:** a page that carries `x-amz-request-id` passes (`TestKnownBugMaintenancePageWithARequestIDCountsAsSuccess`). An empty page with an ETag passes for the upload of an empty object, because a store would give the same responses.

## Test

`TestMaintenancePageIsNoSuccess` and `TestUploadWithAnOpaqueETagSucceeds` in `internal/ops/mirror`. The mock stores of that package send a request ID, as photostore does.
