# HAProxy dropped the request after an early refusal

**Found by** the independent test with real clients.

**How it showed.** After a PUT with `Expect: 100-continue` was refused, boto3's next request on the connection got no response, 40 of 40 times.

**Cause.** The connection is unusable while the refused body is outstanding. The gateway says so with `Connection: close`, which HAProxy removes.

**Fix.** The configuration adds that header to each response of 300 or above to a PUT or POST.

**Cost.** A client opens a new connection after each refused upload.

**Test.** `TestHAProxyAnnouncesTheCloseAfterAnEarlyRefusal`.
