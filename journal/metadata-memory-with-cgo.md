# The memory of a metadata node that is built with cgo

## Problem

`go install` enables cgo if a C compiler exists. Pebble then allocates its blocks and memtables with `malloc`, while the limit of the Go heap still
included them. Releases are built without cgo and were not affected.

## Options

One member with `--memory 1GiB` and 8 million objects served 40,000 uniform lookups/s and 2,000 commits/s for 50 to 70 s, on a busy machine with 32 cores. Each row is one run.

| Build with cgo | Peak resident memory |
|---|--:|
| Before | 1,122 MiB. Runs of two minutes on 17cd21c had reached 1,663 and 1,793 MiB |
| The heap limit leaves out Pebble's share | 1,112 MiB |
| Also one `malloc` arena | 736 and 762 MiB |
| Also a fixed `mmap` threshold of 1 MiB | 739 MiB |

The guess that the heap limit was the only cause was wrong. glibc reuses a freed block only within its arena, and any thread can replace any cached
block, so the arenas together grew to about twice the cache.

## Decision

The first two changes stay (8131284, 49bca2d). The heap limit follows the size of the key filter, which takes its memory from Pebble's share but lives in the Go heap.

Five members with 8 cores and `--memory 1200MiB` then peaked at 1,093 MiB under 120,000 lookups/s and 16,000 commits/s, with the latency of a build without cgo.
On the busy machine with 32 cores, the lookup p99 was 77 to 171 ms with one arena and 4 ms before. Those runs did not alternate, so contention for the arena is not ruled out there.
