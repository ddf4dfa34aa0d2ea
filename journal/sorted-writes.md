# Sorted writes instead of Pebble's indexed batch

## Problem

`writeSet` (`index/storage_writes.go`) collects a transaction's writes, and sorts them before they enter the memtable. It had been measured only
[together with other changes](apply-path.md), and was to be deleted if it gained less than 5% by itself.

## Measurement

The alternative wrote straight into one indexed batch, in 40 lines that were not kept. Three members with 4 million objects ran on one otherwise
idle virtual machine with 32 AMD EPYC cores. The two builds alternated.

| Figure | Indexed batch | Sorted writes |
|---|--:|--:|
| Commits a second, `scripts/bench-metadata.sh --commits=-1 --lookups 0` | 67,481; 72,841; 74,268 | 93,462; 90,779; 97,718 |
| Their p99, ms | 115; 84; 82 | 65; 70; 64 |
| `BenchmarkApply`, batches of 256, µs for each commit | 14.1; 7.9; 8.5 | 7.7; 8.4; 8.7 |

## Decision

The sorted writes stay: they raise the ceiling by 28%. The microbenchmark alone would have had them deleted. Its transactions have 256 commits, while
those of a saturated member have thousands, and sorted rows share their path through the memtable only when they are close together.
