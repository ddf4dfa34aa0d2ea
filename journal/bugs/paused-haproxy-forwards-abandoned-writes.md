# A paused HAProxy forwarded writes that their clients had abandoned

**Found by** the independent test of clients and connectors.

**How it showed.** HAProxy was paused for 3 s. Clients sent DELETEs, timed out and closed their connections, and another client wrote the keys directly at a gateway.
When HAProxy continued, 38 of 640 of those objects were deleted. Abandoned PUTs revived deleted objects too.

**Cause.** Even with `option abortonclose`, HAProxy sends a complete request before it acts on the close behind it. The request looks new to the gateway,
whose commit races with that close for some milliseconds.

**Failed attempts.** These were to make HAProxy drop the request. Versions 2.6.12, 3.0.0 and 3.2.0 still forwarded 100 of 100, with and without TLS or a body.

| Attempt | Result |
|---|---|
| Hold each write for 2 ms with `tcp-request inspect-delay` | The close does not abort a request that is still being inspected |
| The same, with `http-reuse never` and `option http-server-close` | The request is sent on the new connection |

HAProxy has no internal redirect for a [confirmation like nginx's](nginx-hides-close.md). `retry-on` could replace it only for requests that fit one buffer, and was not built.
Neither was a wait before every commit, which would slow every write and still be a race.

**Partial fix.** The configuration records the time of each health check. From a gap of 1.5 s until 2 s after the next check, it adds `X-Photostore-Proxy-Paused` to each request.
The gateway waits for 200 ms at the end of such a write, so that the close arrives before the commit. Only HAProxy's own clock takes part.
The same run then lost 0 of 640 objects with each of the three versions.

**Wrong guess.** The first version kept the end of the pause with the condition `ifgt`, and then `iflt`, of `http-check set-var`. The next check overwrote it with either. Version 2.6 passed by its timing,
and 3.2 lost 50 of 640 objects. The configuration uses arithmetic instead.

**Cost.** Writes take 200 ms longer for 2 to 3 s after a pause, and when slow health checks leave such a gap.

**What remains.** The race is unchanged after a pause that leaves no such gap, and for a request whose header HAProxy had handled before the pause.
A second stall of over 200 ms between a request and its close also defeats the wait. No wait can exclude that: until the close arrives, the gateway has received the same bytes
as from a client that still waits, whose write it must commit.

**Tests.** `TestHAProxyReportsItsPause` and `TestWriteOfAPausedProxyWaitsForALateClose`. `TestKnownBugDeleteThatHAProxyForwardsAfterACloseRemovesNoObject` shows what remains.
