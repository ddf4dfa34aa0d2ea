# `aws s3 sync` omits a file after a gateway dies behind HAProxy

**Found by** the independent test with real clients. It is open.

**How it showed.** After one gateway was killed, the CLI exited with 0 and 1 to 3 of 60 files were missing. None of them had been acknowledged.

**Cause.** HAProxy closes the client's connection with the body unread, so the client's write fails. The rest is in the client. CPython keeps that
error in the thread's OpenSSL queue, which fails both retries, and CLI 2.36.47 then loses the error while it handles it. nginx reads the body and answers 502.

**Attempts.** The gateway is dead, so only HAProxy could read the rest. `option http-buffer-request`, `wait-for-body`, `option http-server-close` and
`no option abortonclose` did not make version 2.6 do so. The manual names the remedy.

**Test.** `TestKnownBugHAProxyReadsTheRestOfAnUploadWhoseGatewayDied`.
