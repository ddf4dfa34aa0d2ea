# The data node's memory

## Problem

Each queue of a data node had its own limit: 512 MiB of writes, 32 readers of up to 8 MiB, and the responses that peers had not read.
Nothing bounded the sum, and the garbage collector doubled it. The test has 16 peers that ask for 4 GiB and stop reading, and 64
concurrent writes of 8 MiB.

| Design | Budget | Peak resident |
|---|--:|--:|
| Separate limits, with 256 MiB for all responses | none | 968 to 1,035 MiB (three runs) |
| Shares for writes, reads and responses, and a heap limit | 256 MiB | 288 MiB (one run) |
| Also a share for arriving payloads | 256 MiB | 188 to 220 MiB (eight runs) |

The wrong guess was that payloads in transit are few. The transport allocated each before a handler could refuse it, one for each
connection: 128 MiB in the test, and up to 864 MiB with 27 gateways. A connection now waits up to a second for its share, which slows its
sender through TCP, and then discards the payload and answers Overloaded. A peer that stops within a payload is disconnected after 5 s,
since a paused gateway would otherwise hold the share for good. Peers' fetches and backfill got their shares after these runs, and the
writes' share fell from a quarter to a fifth: 205 to 214 MiB (three runs).

A read waits for its share, because the buffers that it waits for are released by the disk alone. A write is refused, because its
bytes are in memory already.

## Relays and metadata nodes

Relayed requests had 128 MiB of their own, which is half of the smallest budget. They now have a twelfth. The test runs in a cgroup of 256 MiB, and peaked at 220 MiB.

A metadata node divides `--memory` in the same way. Its test has 16 peers that ask for 1.6 GB of listings at once and stop reading, in a cgroup of 512 MiB.
With shares for the queues alone it peaked at 430 MiB while its cache was empty, because every listing had its own goroutine and page.
So the number of listings being read is bounded too. The peak stayed at 435 to 467 MiB (three runs), around the heap limit of 448 MiB.

## Small reads on the connection's goroutine

They were removed. The counter that enabled them was never reset by a read that hung, so every connection that delivered a small read
then blocked, with its writes. Their gain had been within the noise (`transport.md`).

## The executable's pages

In release 0.3.0, 35 MiB of the executable are resident. That exceeded the eighth of the smallest budget that lay outside the heap limit, and the test failed.

| Option | Peak resident size with a budget of 256 MiB |
|---|---|
| Unchanged | 248 to 261 MiB, and 4 of 12 runs failed |
| A heap limit of 192 MiB instead of 224 (code not kept) | 222 to 252 MiB in 36 runs |
| A heap limit of 176 MiB (code not kept) | 211 to 249 MiB in 18 runs. It was a wrong guess, since the shares alone are 184 MiB |
| Subtract 40 MiB before the budget is divided (chosen) | 215 to 234 MiB in 36 runs |
