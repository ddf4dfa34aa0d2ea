# A test failed with "use of closed network connection" after status 200

**Found by** a run of the tests on a loaded machine.

## How it showed

`TestUndoKeepsConcurrentWritesThroughALeaderFailure` failed once in DeleteObjects, while the Go SDK read a successful response.

## Cause

By reading smithy-go and net/http: the SDK closes the request's body when the response begins. The transport's last look at the body uses `WriteTo`, which returns
`io.EOF` as an error once the body is closed, and the transport then closes the connection. The failure was not reproduced.

## Fix

The tests' HTTP client hides `WriteTo`. The store is not involved.

**Cost:** none.

## Test

None, because the race is between two goroutines of the client.
