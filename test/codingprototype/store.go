//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sys/unix"

	"photostore/internal/base/diskmodel"
)

const (
	diskCount, zoneCount = 15, 3
	blockSize            = 4096
)

type extent struct{ disk, offset, size int }

// stripe has one member that is split over its data slots, or up to dataCount whole ones.
type stripe struct {
	members   []*blob
	isSplit   bool
	shardSize int
	fragments [slotCount]extent
}

// store appends to one file on each disk. Disk i is in zone i mod zoneCount.
type store struct {
	directory string
	files     [diskCount]*os.File
	ends      [diskCount]int
	// pending is written by flushWrites, as one run on each disk.
	pending [diskCount][]byte
	isDown  [diskCount]bool
	encoder reedsolomon.Encoder
	random  *rand.Rand
}

func openStore(directory string) *store {
	s := &store{directory: directory, random: rand.New(rand.NewPCG(2, 2))}
	var err error
	s.encoder, err = reedsolomon.New(dataCount, parityCount)
	requireSuccess(err)
	for disk := range s.files {
		path := filepath.Join(directory, fmt.Sprint("disk-", disk+1), "segment")
		s.files[disk], err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL|unix.O_DIRECT, 0o600)
		requireSuccess(err)
	}
	return s
}

func roundUp(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

// allocateAligned relies on the allocator, which begins an object above 32 KiB at a page.
func allocateAligned(size int) []byte {
	return make([]byte, max(roundUp(size), 64<<10))[:roundUp(size)]
}

func (s *store) getControlPath(disk int, name string) string {
	return filepath.Join(s.directory, "control", fmt.Sprint("disk-", disk+1), name)
}

func (s *store) setSlowdown(factor string) {
	for disk := range diskCount {
		requireSuccess(os.WriteFile(s.getControlPath(disk, "slowdown"), []byte(factor), 0o600))
	}
}

// measureWork returns the sum of all disks' counters during run.
func (s *store) measureWork(run func()) (total diskmodel.Counters) {
	addCounters := func() {
		for disk := range diskCount {
			var c diskmodel.Counters
			content, err := os.ReadFile(s.getControlPath(disk, "counters"))
			requireSuccess(err)
			requireSuccess(json.Unmarshal(content, &c))
			total.BusyTime, total.SeekCount = total.BusyTime+c.BusyTime, total.SeekCount+c.SeekCount
			total.ReadBytes, total.WrittenBytes = total.ReadBytes+c.ReadBytes, total.WrittenBytes+c.WrittenBytes
		}
	}
	addCounters()
	total = diskmodel.Counters{
		BusyTime: -total.BusyTime, SeekCount: -total.SeekCount,
		ReadBytes: -total.ReadBytes, WrittenBytes: -total.WrittenBytes,
	}
	run()
	addCounters()
	return total
}

func (s *store) appendExtent(disk int, data []byte) extent {
	written := extent{disk: disk, offset: s.ends[disk] + len(s.pending[disk]), size: len(data)}
	s.pending[disk] = append(append(s.pending[disk], data...), make([]byte, roundUp(len(data))-len(data))...)
	return written
}

func (s *store) flushWrites() {
	var writers sync.WaitGroup
	for disk, data := range s.pending {
		writers.Go(func() {
			aligned := allocateAligned(len(data))
			copy(aligned, data)
			_, err := s.files[disk].WriteAt(aligned, int64(s.ends[disk]))
			requireSuccess(err)
			requireSuccess(s.files[disk].Sync())
			s.ends[disk], s.pending[disk] = s.ends[disk]+len(data), nil
		})
	}
	writers.Wait()
}

// readExtent returns the first size bytes, with zeros beyond the extent.
func (s *store) readExtent(source extent, size int) []byte {
	data := allocateAligned(size)
	_, err := s.files[source.disk].ReadAt(data[:roundUp(min(size, source.size))], int64(source.offset))
	requireSuccess(err)
	return data[:size]
}

func (s *store) eraseExtents(extents []extent) {
	for _, e := range extents {
		if e.size > 0 {
			requireSuccess(unix.Fallocate(int(s.files[e.disk].Fd()),
				unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(e.offset), int64(roundUp(e.size))))
		}
	}
}

func (s *store) countAllocatedBytes() (total int64) {
	for _, file := range s.files {
		var info unix.Stat_t
		requireSuccess(unix.Fstat(int(file.Fd()), &info))
		total += 512 * info.Blocks
	}
	return total
}

// drawDisks returns count disks in random order, equally many from each zone.
func (s *store) drawDisks(count int) (disks []int) {
	for zone := range zoneCount {
		for _, host := range s.random.Perm(diskCount / zoneCount)[:count/zoneCount] {
			disks = append(disks, host*zoneCount+zone)
		}
	}
	s.random.Shuffle(count, func(a, b int) { disks[a], disks[b] = disks[b], disks[a] })
	return disks
}

// writeStripe takes the content of each member.
func (s *store) writeStripe(written *stripe, contents [][]byte) {
	if written.isSplit {
		pieces, err := s.encoder.Split(contents[0])
		requireSuccess(err)
		contents = pieces[:dataCount]
	}
	for _, content := range contents {
		written.shardSize = max(written.shardSize, len(content))
	}
	shards := reedsolomon.AllocAligned(slotCount, written.shardSize)
	for slot, content := range contents {
		copy(shards[slot], content)
	}
	requireSuccess(s.encoder.Encode(shards))
	copy(shards[:dataCount], append(contents, make([][]byte, dataCount)...))
	for slot, disk := range s.drawDisks(slotCount) {
		written.fragments[slot] = s.appendExtent(disk, shards[slot])
	}
	for position, member := range written.members {
		member.stripe, member.position = written, position
	}
}

// decodeShards reads size bytes of dataCount fragments at once, and reconstructs the required shards.
func (s *store) decodeShards(source *stripe, size int, isRequired []bool) [][]byte {
	shards, readCount := make([][]byte, slotCount), 0
	var readers sync.WaitGroup
	for slot, fragment := range source.fragments {
		if readCount < dataCount && !s.isDown[fragment.disk] {
			readCount++
			readers.Go(func() { shards[slot] = s.readExtent(fragment, size) })
		}
	}
	readers.Wait()
	requireSuccess(s.encoder.ReconstructSome(shards, isRequired))
	return shards
}

// readBlob verifies what it returns.
func (s *store) readBlob(b *blob) (content []byte) {
	isRequired := make([]bool, slotCount)
	switch {
	case b.stripe == nil:
		source := b.replicas[rand.IntN(replicaCount)]
		for s.isDown[source.disk] {
			source = b.replicas[rand.IntN(replicaCount)]
		}
		content = s.readExtent(source, b.size)
	case b.stripe.isSplit:
		for slot := range dataCount {
			isRequired[slot] = true
		}
		for _, shard := range s.decodeShards(b.stripe, b.stripe.shardSize, isRequired)[:dataCount] {
			content = append(content, shard...)
		}
	case s.isDown[b.stripe.fragments[b.position].disk]:
		isRequired[b.position] = true
		content = s.decodeShards(b.stripe, b.size, isRequired)[b.position]
	default:
		content = s.readExtent(b.stripe.fragments[b.position], b.size)
	}
	if crc32.ChecksumIEEE(content[:b.size]) != b.crc {
		panic(fmt.Sprintf("a blob of photo %d has the wrong checksum", b.photo))
	}
	return content[:b.size]
}
