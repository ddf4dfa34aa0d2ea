//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/diskmodel"
)

// batchSize stripes share one flush of each disk.
const batchSize = 16

type disksCommand struct {
	Directory string        `arg:"" help:"Directory of test/harddisks."`
	Layout    string        `enum:"replicas,whole,split" default:"whole"`
	Photos    int           `default:"600"`
	Duration  time.Duration `default:"4s" help:"Of each measurement of reads."`

	*store `kong:"-"`
	blobs  []*blob
}

func (c *disksCommand) Run() error {
	c.store = openStore(c.Directory)
	c.blobs = drawLibrary(c.random, c.Photos)
	c.writeBlobs(c.blobs, func(b *blob) []byte {
		content := make([]byte, b.size)
		source := rand.NewChaCha8([32]byte{byte(b.size), byte(b.size >> 8), byte(b.photo)})
		_, _ = source.Read(content) // It cannot fail.
		b.crc = crc32.ChecksumIEEE(content)
		return content
	})
	c.reportSpace()
	c.setSlowdown("1")
	for _, state := range []string{"healthy", "zone down"} {
		for disk := range diskCount {
			c.isDown[disk] = state != "healthy" && disk%zoneCount == 0
		}
		c.measureReads(state+", originals, 1 reader", 1, func() int { return len(renditions) - 1 })
		c.measureReads(state+", originals, 60 readers", 60, func() int { return len(renditions) - 1 })
		c.measureReads(state+", feed, 60 readers", 60, drawRendition)
	}
	c.isDown = [diskCount]bool{true}
	c.measureRepair()
	c.isDown = [diskCount]bool{}
	c.measureErasure("2%", func(b *blob) bool { return b.photo%48 == 0 })
	c.measureErasure("25%", isDeleted)
	c.reportSpace()
	c.setSlowdown("0")
	for _, b := range c.blobs {
		c.readBlob(b)
	}
	return nil
}

func drawRendition() (index int) {
	for percent := rand.IntN(100); percent >= renditions[index].readPercent; index++ {
		percent -= renditions[index].readPercent
	}
	return index
}

func (c *disksCommand) writeBlobs(blobs []*blob, getContent func(*blob) []byte) {
	coded := selectBlobs(blobs, func(b *blob) bool { return c.Layout != "replicas" && isCoded(b) })
	for _, b := range blobs {
		if c.Layout == "replicas" || !isCoded(b) {
			content := getContent(b)
			for _, disk := range c.drawDisks(replicaCount) {
				b.replicas = append(b.replicas, c.appendExtent(disk, content))
			}
			if len(c.pending[0]) > 16<<20 {
				c.flushWrites()
			}
		}
	}
	memberCount := map[string]int{"whole": dataCount, "split": 1, "replicas": 1}[c.Layout]
	for batch := range slices.Chunk(sortBySize(coded), batchSize*dataCount) {
		contents := make([][]byte, len(batch))
		var readers sync.WaitGroup
		for index, b := range batch {
			readers.Go(func() { contents[index] = getContent(b) })
		}
		readers.Wait()
		for members := range slices.Chunk(batch, memberCount) {
			c.writeStripe(&stripe{members: members, isSplit: c.Layout == "split"}, slices.Clip(contents[:len(members)]))
			contents = contents[len(members):]
		}
		c.flushWrites()
	}
	c.flushWrites()
}

func (c *disksCommand) reportSpace() {
	liveBytes := 0
	for _, b := range c.blobs {
		liveBytes += b.size
	}
	fmt.Printf("%s: %.3f raw bytes for each live byte\n", c.Layout, float64(c.countAllocatedBytes())/float64(liveBytes))
}

func (c *disksCommand) reportWork(name string, work diskmodel.Counters, count float64) {
	fmt.Printf("%s, %s: %.2f seeks, %.1f ms of disk time, %.2f MB read, %.2f MB written\n", c.Layout, name,
		float64(work.SeekCount)/count, 1000*work.BusyTime.Seconds()/count,
		float64(work.ReadBytes)/1e6/count, float64(work.WrittenBytes)/1e6/count)
}

func (c *disksCommand) measureReads(name string, readerCount int, drawRendition func() int) {
	latencies, start := make([][]time.Duration, readerCount), time.Now()
	work := c.measureWork(func() {
		var readers sync.WaitGroup
		for reader := range readerCount {
			readers.Go(func() {
				for begin := time.Now(); begin.Sub(start) < c.Duration; begin = time.Now() {
					c.readBlob(c.blobs[rand.IntN(c.Photos)*len(renditions)+drawRendition()])
					latencies[reader] = append(latencies[reader], time.Since(begin))
				}
			})
		}
		readers.Wait()
	})
	all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	c.reportWork(fmt.Sprintf("%s: %.0f/s, p50 %d ms, p99 %d ms", name, float64(len(all))/time.Since(start).Seconds(),
		all[len(all)/2].Milliseconds(), all[len(all)*99/100].Milliseconds()), work, float64(len(all)))
}

// measureRepair rebuilds disk 0 on the others, and does not record the new locations.
func (c *disksCommand) measureRepair() {
	var rebuilds []func() []byte
	for _, b := range c.blobs {
		if slices.ContainsFunc(b.replicas, func(e extent) bool { return e.disk == 0 }) {
			rebuilds = append(rebuilds, func() []byte { return c.readBlob(b) })
		}
		if b.stripe == nil || b.position > 0 {
			continue
		}
		for slot, fragment := range b.stripe.fragments {
			if fragment.disk == 0 && fragment.size > 0 {
				isRequired := make([]bool, slotCount)
				isRequired[slot] = true
				rebuilds = append(rebuilds, func() []byte { return c.decodeShards(b.stripe, fragment.size, isRequired)[slot] })
			}
		}
	}
	contents, written, lostBytes := make([][]byte, len(rebuilds)), []extent{}, 0
	work := c.measureWork(func() {
		var readers errgroup.Group
		readers.SetLimit(2 * diskCount)
		for index, rebuild := range rebuilds {
			readers.Go(func() error { contents[index] = rebuild(); return nil })
		}
		requireSuccess(readers.Wait())
		for index, content := range contents {
			written, lostBytes = append(written, c.appendExtent(1+index%(diskCount-1), content)), lostBytes+len(content)
		}
		c.flushWrites()
	})
	c.reportWork(fmt.Sprintf("repair of %d MB, for each MB", lostBytes/1e6), work, float64(lostBytes)/1e6)
	c.eraseExtents(written)
	c.flushWrites()
}

func (c *disksCommand) measureErasure(name string, isErased func(*blob) bool) {
	erased := selectBlobs(c.blobs, isErased)
	c.blobs = slices.DeleteFunc(c.blobs, isErased)
	c.reportWork("erasure of "+name+", for each photo", c.measureWork(func() {
		var extents []extent
		var survivors []*blob
		isSeen := map[*stripe]bool{nil: true}
		for _, b := range erased {
			if extents = append(extents, b.replicas...); !isSeen[b.stripe] {
				isSeen[b.stripe], extents = true, append(extents, b.stripe.fragments[:]...)
				survivors = append(survivors, slices.DeleteFunc(slices.Clone(b.stripe.members), isErased)...)
			}
		}
		c.writeBlobs(survivors, c.readBlob)
		c.eraseExtents(extents)
		c.flushWrites()
	}), float64(len(erased)/len(renditions)))
}
