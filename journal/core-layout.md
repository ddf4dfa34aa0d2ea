# Pinning processes to cores

The entry [What is left of a gateway's CPU, and what makes its tail](gateway-roofline.md) states the problem and the method.

## Sharing 16 cores among 11 processes

Five windows each, in a closed loop of 2,000 clients with `--max-requests 4096`. With fewer clients, whatever adds latency lowers the rate, however much CPU it saves.

| Layout, with `GOMAXPROCS` for gateway, meta and data | 1,000 requests/s | Median | Gateway, meta, data µs |
|---|---|--:|---|
| All on 16 cores; 8, 5, 2 (the default) | 106, 104, 98, 99, 108 | 104 | 79, 32, 25 |
| The same with 5, 2, 1 | 101, 114, 103, 94, 100 | 102 | 77, 32, 23 |
| The default with `SCHED_BATCH` | 102, 112, 111, 106, 102 | 107 | 81, 28, 20 |
| The default with 1 ms between writes to a peer, 2 ms between lookups and 6 ms between commits | 116, 109, 88, 113, 118 | 114 | 75, 27, 22 |
| Five cores for each gateway and six for the rest; 5, 5, 2 | 128, 113, 122, 112, 118 | 119 | 77, 25, 22 |
| The same with 5, 2, 1 | 130, 102, 121, 119, 121 | 122 | 75, 25, 20 |
| Six cores for each gateway and four for the rest; 6, 2, 1 | 103, 83, 83, 85, 89 | 86 | 92, 22, 22 |
| Eleven cores for both gateways and five for the rest; 8, 5, 2 | 115, 97, 89, 104, 100 | 101 | 89, 21, 24 |

Separate cores gain 15%, but only with the split that suits the workload. So `photostore dev` does not pin, and the benchmark scripts take `GATEWAY_CPUS`.
[Pacing](cpu-behind-the-gateway.md) gains 9% without that knowledge, and now follows the load.
