# The data node's blob index

## Problem

A node with 20 million blobs must restart within 10 s and 1 GiB, an idle node must cost almost nothing, and
the reconciler needs each partition in order of generation.

## Options

Only the last was built. The other figures are estimates or come from earlier measurements of Pebble.

| Option | For | Against |
|---|---|---|
| Pebble on each node | Immediate restart, little memory | 15 to 30 µs a lookup, more than a whole 4 KiB read; a second write path to recover; goroutines and descriptors on each of 1,000 nodes |
| A Go map | Simple | No order, and well over 32 bytes an entry after growth |
| A checkpoint file of the whole index | Loads without sorting | Rewrites 640 MB to record any deletion |
| A sorted array for each partition, loaded from a file beside each segment | 32 bytes a blob, no pointers; new IDs sort near the end | Sorts at start; a deletion moves up to half a partition |

## Result

`BenchmarkOpen`, 20 million blobs in 600 partitions, index files in the page cache, shared machine, one run
each: 2.1 s on 32 cores and 3.4 s on 2, with 634 MiB of heap. A cold disk adds the time to read 560 MB.

By default Go's collector lets a heap grow to twice its live size, which would pass 1 GiB under load. Lowering
`GOGC` would make every small node collect more often. Arrays of 2,048 entries or more are therefore mapped
outside the heap. With that, on 32 cores: 1.5 s, and a peak resident size of 682 MiB for writing all blobs and restarting.

The loader reads the index files twice, first to size the arrays exactly. After a crash it also scans the one
segment without an index file, at most 1 GiB.

## Recovery

A log that stops at its first invalid record would discard acknowledged blobs after a flipped bit. The scan
searches for the next valid header instead. That makes a new fault possible: an object that contains a segment
file, such as a backup of a data directory, would contribute its inner records. The header's checksum is
therefore seeded by the disk ID, segment and offset.

The crash test stops the disk at a random system call, 480 times or more, and keeps none, some or all of the unsynced
pages. It found no fault. A reading of the code found one that it cannot: writes to an active segment whose file another program
has removed still succeed. The periodic disk check now looks for that file, and for a replaced directory.
