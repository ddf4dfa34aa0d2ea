# What each small mechanism saves by itself

## Problem

[Several mechanisms were restored together](small-gains-add-up.md), because runs in turn could not separate effects of a few percent.

## Options

[Two clusters at the same time](lookup-and-batch-decoding.md#method) can. They ran one trial binary, whose switches were not kept, and one of them had a mechanism turned off.
The figures are the ratios of all servers' CPU time for each small request, without the mechanism to with it, in three runs on 8 cores.

| Mechanism | Ratio | Verdict |
|---|---|---|
| Huge pages for the heaps | 1.118; 1.127; 1.094 | Kept |
| `GOGC=400` in the gateway | 1.003; 1.062; 1.052 | Kept |
| A timer slack of 300 µs | 1.054; 1.047; 1.036 | Kept. The data nodes take 11 to 14% more without it |
| Decoding a batch once | 1.040; 1.036; 1.051 | Kept. It saves the members a tenth, and the rates were 5 to 7% higher |
| The HTTP parser | 1.074; 1.000; 1.026 | Kept. The gateways take 3 to 10% more without it |
| The pool of request states | 0.995; 1.012; 0.995 | Kept, although it saves no CPU time |

The pool saves [up to 900 bytes of garbage for each GET](gateway-roofline.md#options-for-cpu-time), and a closed loop cannot show what that is worth.
[A cache that added about as much garbage](cache-marking.md#options), and also took longer to mark, doubled the late requests near the highest rate. The pool itself was not measured that way.
