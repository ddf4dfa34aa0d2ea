# `aws s3 sync` omits a file after a gateway dies behind HAProxy

**Found by** the independent test with real clients. It is open before HAProxy 3.0.

**How it showed.** After one gateway was killed, the CLI exited with 0 and 1 to 3 of 60 files were missing. None of them had been acknowledged.

**Cause.** HAProxy closes the client's connection with the body unread, so the client's write fails. The rest is in the client. CPython keeps that
error in the thread's OpenSSL queue, which fails both retries, and CLI 2.36.47 then loses the error while it handles it. nginx reads the body and answers 502.

**Attempts.** The gateway is dead, so only HAProxy could read the rest. `option http-buffer-request`, `wait-for-body`, `option http-server-close` and
`no option abortonclose` did not make version 2.6 do so.

**Fix.** HAProxy reads the rest of a request after an early response from version 3.0 on ([its issue 2404](https://github.com/haproxy/haproxy/issues/2404)).
The version alone was not enough: 3.0.11 stopped reading until its client timeout in several of 40 runs.
Without zero-copy forwarding, 200 of 200 passed. HAProxy's own errors now carry `Connection: close` too.

**Cost.** HAProxy copies each body once more, which was not measured.

**Undone.** At first the configuration refused to load in an older version. That stopped the proxy on Debian 12, which has 2.6 and which release 0.3.0 supports.

**Test.** `TestKnownBugHAProxyReadsTheRestOfAnUploadWhoseGatewayDied` shows the reset with version 2.6, which CI has, and requires status 502 from 3.0 on. Nine further runs of the CLI omitted no file with either version.
