# A TLS alert made an abandoned request look new

**Found by** the independent review of [the fix of request dates](late-request-dates.md). Release 0.3.0 has it too.

**How it showed.** An asyncio client gave up on a paused gateway after 3 s, and wrote the key through another. Its abandoned DELETE then destroyed that object.

**Cause.** asyncio sends `close_notify` at once, and the FIN only after a reply. With few unread bytes, the gateway dated the request by the newest ones, which were the alert.

**Fix.** That date counts only if all unread bytes came in one segment, or within 150 ms of an instant at which the socket was empty. Otherwise that instant counts.

**Cost.** A request of several segments that reaches a stalled gateway on an idle connection counts as delayed from the start of the stall.

**What remains.** The gateway does not take the alert for a close, because TLS 1.3 disguises it as data. Such a client is protected like one behind a proxy, from 250 ms on.

**Test.** `TestBytesAfterARequestDoNotDateIt`.
