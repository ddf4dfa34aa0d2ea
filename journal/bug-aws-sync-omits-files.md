# `aws s3 sync` omits a file after a gateway dies behind HAProxy

**Found by** the independent test with real clients.

**How it showed.** After one gateway was killed, the CLI exited with 0 and 1 to 3 of 60 files were missing. None of them had been acknowledged.

**Cause.** HAProxy closes the client's connection with the body unread, so the client's write fails. The rest is in the client. CPython keeps that
error in the thread's OpenSSL queue, which fails both retries, and CLI 2.36.47 then loses the error while it handles it. nginx reads the body and answers 502.

**Attempts.** The gateway is dead, so only HAProxy could read the rest. `option http-buffer-request`, `wait-for-body`, `option http-server-close` and
`no option abortonclose` did not make version 2.6 do so.

**Fix.** HAProxy reads the rest of a request after an early response from version 3.0 on ([its issue 2404](https://github.com/haproxy/haproxy/issues/2404)).
The shipped configuration refuses to load in an older one. The version alone was not enough: 3.0.11 stopped reading until its client timeout in several of 40 runs.
Without zero-copy forwarding, 200 of 200 passed. HAProxy's own errors now carry `Connection: close` too.

**Cost.** HAProxy copies each body once more, which was not measured. Debian 12's package is too old. `.ci/install-clients` builds Debian 13's source, in under a minute.

**Test.** `TestHAProxyReadsTheRestOfAnUploadWhoseGatewayDied`. It shows the reset. Nine further runs of the CLI omitted no file with either version.
