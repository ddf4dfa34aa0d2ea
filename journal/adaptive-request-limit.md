# An adaptive request limit

The entry [Admission control in the gateway](admission-control.md) states the problem and the method.
[Fixed limits](admission-control.md) superseded this design.

## First design: an adaptive limit

`admission.Gate` queues by default. It sheds load only when the queue delay stays above a target
while work is completing; a gap in completions counts as a stall and extends the time allowed to drain.
During an overload it has no queue, and it lowers its limit until the latency, estimated by Little's
law, meets the target. The open question was when to stop lowering if the unloaded latency already
exceeds the target.

### Options

The simulation is the "unreachable target" case of `gate_test.go`, as a share of the service's peak
throughput. The cluster run sends uncached GETs of 256 KiB to six data nodes confined to one core, for
9 s at twice the rate that 32 clients had just reached. Goodput counts answers within 50 ms. One run
each, on a shared machine whose load average fell from 62 to 17, which favours the later rows.

| When to stop lowering | Simulation | Peak goodput | Goodput at twice the rate |
|---|---|--:|--:|
| The rate is below 85% of a decaying peak | 63% | not run | not run |
| A decrease lost 15% of the rate: tolerate twice that latency | 98% | 1,959 | 127 |
| A decrease lost 20%: tolerate 1.5 times more | 20%, stuck at the lowest limit | 1,925 | 1,243 |
| The same, and raise the target at the lowest limit | below 90% in 21 of 30 runs | 2,279 | 1,265 |
| The same, and undo the costly decrease | below 90% in 7 of 60 runs | 2,795 | 1,853 |
| The same, with slower decay of the tolerance | below 90% in 2 of 200 runs | 2,095 | 1,156 |
| Ignore the rate; raise the target only at the lowest limit | above 90% in 200 runs | 2,016 | 976 |
| The same, once earlier work has finished (kept) | above 90% in 120 runs | 2,847 | 2,863 |

The wrong guess was that a drop in the rate shows that the limit is too low. A real cluster's rate
varies by tens of percent from one second to the next, so noise looks the same, and the best option in
simulation was the worst on processes. The last step mattered because requests admitted under the old
limit kept the latency high, which then passed for the unloaded latency.

In the last run, the first two seconds were slow (p99 of 819 and 412 ms), because the gate first treats
an overload as a burst. The later seconds had a p99 of 59 to 75 ms and at least 2,884 timely answers.
The gateway's peak resident size was 110 MiB, and a run at half the rate directly afterwards had no error.

### Overload of the gateway's own CPU

With every server on 4 cores and small objects, twice the closed-loop rate gave a goodput of 6,633 a
second against a peak of 8,987, and the p99 of refusals was 112 ms. That run used the second option,
at a load average near 100. Requests then wait in the Go scheduler before the gate sees them, and a
refusal costs the same socket reads and writes as an answer.

On 16 quiet cores, 140,900/s against a highest rate of 70,450/s gave a goodput of 46,600/s. The series showed why: the read
gate refused two thirds of the GETs while the write gate admitted every PUT, and a PUT costs four times the CPU of a GET.
Each row below is one run at 160,000/s on a new cluster.

| Variant | Goodput in each second, thousands |
|---|---|
| Unchanged: shed after 500 ms, limit steps of 0.7 and 1.15 | 0, 0, 4, 49, 56 |
| Refuse a write whenever a read would be refused | 0, 17, 59, 64, 70 |
| The same, and shed after 150 ms | 23, 61, 71, 79, 68 |
| The same, and steps of 0.85 and 1.08 | 51, 69, 80, 84, 90 |
| The same, with 0.7 of the latency target (while profiling) | 26, 70, 73, 75, 73 |
| The same, with half of the latency target | 30, 56, 55, 58, 62 |
| Half of the target, without refusing writes | 2, 30, 28, 26, 24 |

A lower target was a wrong guess: it shrinks the batches behind the gate, and refusals became no faster. The fourth row is kept, but with
250 ms instead of 150, because by calculation the backlog of a 100 ms gap at 70% utilization stays above the target for 200 ms.
That gave 78,200/s at 125,300/s offered.

The first version also refused writes while reads were merely stalled, which a gateway test caught. Writes are now refused only
while reads are completing. The figures precede that correction.
