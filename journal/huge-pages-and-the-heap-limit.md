# Huge pages and the heap limit of a metadata node

## Problem

Under load, a member with `--memory 1200MiB` grew from 1,060 to 1,229 MB in ten minutes, while its live heap stayed at 670 MB. [An earlier run](index-cold-starts.md#the-collapse) had left such growth unexplained.

The runtime counted 1,046 MB as resident, and the kernel 1,206 MB. To keep its limit, the runtime releases single pages. `khugepaged` had collapsed 3,127 ranges back into huge pages, which refills the released ones.

## Decision

The runtime releases pages from the top of its heap, so the node advises huge pages only for the first three quarters of `--memory` (1ca3ef3). A sole member then stayed at 1,067 to 1,069 MB for six minutes.
Five members reached 1,163 MB in eight minutes with faults, so some refilling remains. Setting `max_ptes_none` to 0 would end it, but applies to the whole host. A kernel whose setting is `always` refills the whole heap.
