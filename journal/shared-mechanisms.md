# What is shared, and what only looks alike

A reading of release 0.1.0 found two to five versions of several mechanisms.

| Mechanism | Decision |
|---|---|
| Five exponential backoffs | One, `wait.Backoff` |
| Three moving averages | One, `average.Latency` |
| Background loops | `wait.RunSteps` if the step chooses its delay, and `wait.Repeat` for a fixed interval |
| Hedging of blob reads, blob writes and index reads | One, `hedge.Runner`, which has the loop, the timer and the queue of outcomes. Each supplies a plan with two methods: a read asks the next holder under a budget, a write starts again with a new ID and N other nodes, and an index read cycles through the members with a backoff. A first reading kept them apart, expecting a callback for each difference. The merge also removed a goroutine from each index read, and a timer and a channel from each write. A quorum round has no waiting goroutine, and so no loop |
| The connection pool that blob traffic borrows from the metadata client | Kept. The pool chooses its relays from that client's member list and placement map, so the two have one lifetime |
| Relations among timeouts and limits | One table in `test/limits_test.go`. It reads the constants from the source. Exporting them, or moving them to one package, would separate each from the code that it explains |

## Two mechanisms that had no measurement of their own

Three runs each, on a loaded 32-core machine. Both stay.

| Mechanism | With it | Without it |
|---|--:|--:|
| The index's filter of new blobs: CPU for each object in `BenchmarkApply`, batches of 256, 400,000 objects, alternating | 24.5, 23.9, 19.8 µs | 61.8, 50.7, 54.8 µs |
| The load generator's response parser, against `http.ReadResponse`, on a header of 8 fields | 0.40, 0.24, 0.37 µs; no allocation | 3.5, 3.3, 4.1 µs; 14 allocations |
