# Abandoned writes behind nginx hold the gateway's connections

**Found by** the independent test of the fixes.

**Symptom.** Gateways with `--max-connections=256` paused for 2 s while 700 clients sent a DELETE and left. GETs then got 503 for 6 s.

**Cause.** The gateway asked for a confirmation on connections that nginx had closed, and waited for it.

**Fix.** It checks the connection first, and drops the write if that is closed. All 132 GETs of the same run then succeeded.

**What remains.** While a confirmation is pending, a connection over the limit must be accepted, because it may be that confirmation. Any other request on it gets
`SlowDown` instead of waiting in the backlog. No fix was attempted.

**Tests.** `TestClosedConnectionAwaitsNoConfirmation` and `TestKnownBugRequestOverTheConnectionLimitWaitsDuringAConfirmation`.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
