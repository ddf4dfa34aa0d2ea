# A request that had waited for the gateway looked new

**Found by** the independent test of request histories.

**How it showed.** Abandoned PUTs whose connections stayed open revived deleted objects and replaced acknowledged ones: 102 to 147 of 450
keys after a pause of a busy gateway, 10 of 10 behind the connection limit, and every PUT that had waited for a paused gateway's TLS handshake.

**Cause.** The gateway dated a request by the arrival of its newest bytes. Reading the header reopens the receive window, so more bytes arrive
and the age becomes zero. Bytes that follow a handshake are new as well. A safe bound applied only for 250 ms after a stall. The whole time in
a read also counted as the client's, scheduling delays included. By reading, a suspension of the host counted as no time at all.

**Fix.** `receiveTimer` keeps a lower bound for each connection. It starts at the connection's start, or at the last instant between two requests
at which the socket was empty. It advances only by waits that the kernel confirms, with a sample of `TCP_INFO` before each read. The accounting of
stalls and its window are gone. A request that spans a suspension gets 503.

| Option | Outcome |
|---|---|
| A longer window after a stall | Rejected: the connection limit needs no stall |
| Date every large request from the previous response | Rejected on paper: a client that alternates between two pooled connections would conflict with its own last write |
| Trust `Last_data_recv` before the first read | Rejected on paper: a window probe adds bytes 200 ms after the window has filled |
| That value, unless more than 16 KiB are unread and the socket was last seen empty over 150 ms earlier | Chosen. The scan polls all sockets every 50 ms |

**Cost.** One `getsockopt` for each read that may block, and one `poll` of all connections every 50 ms. Neither was measured. Waits of under 10 ms
for bursts that fill the receive window count as delay, so such an upload can get 503 if another request changes the key meanwhile.

**A wrong first test.** It held back `Accept` with the table's mutex. That also stopped the scan, so the old code saw a stall and passed.

**Tests.** `TestDelayIncludesTheWaitForTheGateway` fails without the fix, and `TestDelayExcludesTheWaitForTheClient` guards the other side.
`TestSchedulingDelayDuringAReadIsNotTheClientsTime` and `TestPauseDetectorDropsOnlyTheRequestsThatWaited` use injected readings. No host was really suspended.
