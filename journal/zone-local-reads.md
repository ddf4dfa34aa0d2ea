# Reading from the local zone without caching each blob three times

## Problem

Each blob has one preferred reader, so that the owners' flash caches hold different blobs. With three zones, two thirds of all read bytes then cross a zone.
If each zone read from its own owner, every cache would hold the same blobs, and the flash would cover a third as many photos. Seeks are the limit of the main job.

## Options

Only the last was built. The figures of the others follow from their rules.

| Option | Bytes that cross zones | Cost |
|---|---|---|
| The preferred reader, as before | 67% | |
| Always the local owner | None | A third of the effective flash |
| The preferred reader if it has the blob cached, else the local owner | 67% of the hits | A second round trip across zones for each miss |
| The local owner redirects what it has not cached | As the last row | A second call for two thirds of all thumbnails |
| **By size and by the local disk's queue (chosen)** | See below | The map must say which nodes have flash |

Without flash, the local owner is asked first, and the usual redirects balance the queues. With flash, reads below 256 KiB go to the preferred reader: they are most of the
seeks and few of the bytes. A longer read asks the local owner with a queue limit near zero, marked so that this node does not cache it. A busy disk refuses at once, and
the preferred reader is next. Locality therefore uses only idle disk time, and under load the reads return to the flash.

## Measurement

Six data nodes and three gateways without a cache, on one machine. 500 GETs/s for 10 s over 150 photos with renditions of 14 KiB, 100 KiB, 400 KiB and 2 MiB. One run each.

| Cluster | Read bytes that crossed zones | Flash in use | Reads served from flash |
|---|--:|--:|--:|
| Three zones, no flash | 0.1% | | |
| Three zones, flash | 14% | 415 MB of 1,241 written | 4,976 |
| Three racks, flash | | 397 MB of 1,189 written | 5,532 |

The disks were idle, so this is the best case for locality. The behaviour on busy hard disks was not measured.

## Backfill

A complete copy in the receiver's zone is the only source that is asked first. In a rebalancing that is the donor, which was a last resort before. A retiring donor stays one,
because a single disk would otherwise supply everything that it holds.

## The resulting sources

| Transfer | Source |
|---|---|
| A read, without [flash](../docs/flash.md) | The copy in the gateway's zone, unless another disk has a shorter queue |
| A read below 256 KiB, with flash | The one node that caches the blob, in any zone |
| A longer read, with flash | The copy in the gateway's zone if that disk is idle, and otherwise the node that caches the blob |
| A rebalancing | The node that gives up the vnode, which is usually in the receiver's zone |
| A repair or retirement | A verified copy in the receiver's zone if there is one, and otherwise all copies |
