# Closing a listener behind nginx

## Problem

nginx has no health checks, so it keeps connecting to a draining gateway until the listener closes. The kernel then resets the connections
in the backlog. nginx cannot resend an upload of which it has streamed a part, and answers 502.

A rolling restart of two gateways passed, and so did 24 restarts under 32 clients with objects of 1 KiB. With uploads of 48 KiB,
5 requests failed in 24 restarts.

## Options

| Option | Result |
|---|---|
| `proxy_request_buffering on` | nginx could resend, but it would write every photo to its disk, and would still not resend a POST. Not tried |
| A socket filter that drops SYN until the backlog is empty | At first no effect: 6 failures in 48 restarts. Go opens listeners as Multipath TCP, which refuses the filter with EOPNOTSUPP |
| The same with `multipathtcp=0` | No failure in 48 restarts as root. Released in 0.2.0, and replaced: newer kernels need `CAP_NET_ADMIN` to filter a TCP socket, the error was ignored, and an unprivileged gateway had 17 failures in 24 restarts |
| Granting `CAP_NET_ADMIN` in the unit | It lets a public process reconfigure the network, and does not help containers. Not tried |
| `listen(0)`, `TCP_MD5SIG` or `IP_MINTTL` | The first two also drop the last segment of a handshake in progress, and the third is inherited by accepted sockets. Not tried |
| `SO_BINDTOIFINDEX` with an index that no interface has | Needs no privilege since Linux 5.7. A handshake in progress has its own socket, so it completes. Chosen |

A connection that starts during the close is now refused at once. With the filter it waited for the proxy's connect timeout.
Three runs each of `TestNginx` and `TestHAProxy` without privileges, which restart both gateways under load, had no failed request.
