# Single timeouts reduced the mirror to eight transfers

**Found by** the independent test of recent fixes.

**How it showed.** The mirror fell behind after one unanswered PUT at a latency of 5.5 s, and when every 25th PUT got no response.

**Cause.** Every timeout counted as congestion, and only a transfer within a quarter of its timeout raised the limit.

**Fix.** A timeout reduces the limit only if more than a fifth of the bytes timed out meanwhile. Every success raises it, by less as it nears its timeout.

**Test.** `TestTransferLimitRecoversFromTimeouts`.
