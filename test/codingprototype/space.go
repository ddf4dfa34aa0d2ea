//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

type spaceCommand struct{}

func sortBySize(blobs []*blob) []*blob {
	slices.SortFunc(blobs, func(a, b *blob) int { return cmp.Compare(b.size, a.size) })
	return blobs
}

// formPooledStripes groups neighbours in size, from pools of poolSize blobs.
func formPooledStripes(blobs []*blob, poolSize int) (stripes [][]*blob) {
	for pool := range slices.Chunk(slices.Clone(blobs), poolSize) {
		stripes = slices.AppendSeq(stripes, slices.Chunk(sortBySize(pool), dataCount))
	}
	return stripes
}

// formRankedStripes groups the blobs that have equal ranks in the data slots of one group.
func formRankedStripes(blobs []*blob, groupCount int) (stripes [][]*blob) {
	slots := make([][]*blob, groupCount*dataCount)
	for _, b := range blobs {
		slots[b.position] = append(slots[b.position], b)
	}
	for group := range slices.Chunk(slots, dataCount) {
		var ranks [][]*blob
		for _, slot := range group {
			for rank, b := range sortBySize(slot) {
				if rank == len(ranks) {
					ranks = append(ranks, nil)
				}
				ranks[rank] = append(ranks[rank], b)
			}
		}
		stripes = append(stripes, ranks...)
	}
	return stripes
}

func measureOverhead(blobs []*blob, stripes [][]*blob) float64 {
	liveBytes, rawBytes := 0, 0
	for _, b := range blobs {
		liveBytes, rawBytes = liveBytes+b.size, rawBytes+b.size
		if b.size < minCodedSize {
			rawBytes += (replicaCount - 1) * b.size
		}
	}
	for _, members := range stripes {
		rawBytes += parityCount * sortBySize(slices.Clone(members))[0].size
	}
	return float64(rawBytes) / float64(liveBytes)
}

func isDeleted(b *blob) bool { return b.photo%4 == 0 }

func selectBlobs(blobs []*blob, isSelected func(*blob) bool) []*blob {
	return slices.DeleteFunc(slices.Clone(blobs), func(b *blob) bool { return !isSelected(b) })
}

func isCoded(b *blob) bool { return b.size >= minCodedSize }

func (*spaceCommand) Run() error {
	for _, size := range []struct{ photoCount, partitionCount, groupCount int }{
		{500, 1024, 60}, {2000, 1024, 60}, {20_000, 1024, 60}, {500_000, 1024, 60},
	} {
		random := rand.New(rand.NewPCG(1, 1))
		all := drawLibrary(random, size.photoCount)
		live := selectBlobs(all, func(b *blob) bool { return !isDeleted(b) })
		coded, liveCoded := selectBlobs(all, isCoded), selectBlobs(live, isCoded)
		report := func(name string, before, after [][]*blob) {
			fmt.Printf("%d photos, %s: %.3f, after deletes %.3f\n",
				size.photoCount, name, measureOverhead(all, before), measureOverhead(live, after))
		}
		for _, b := range coded {
			b.position = random.IntN(size.partitionCount * dataCount)
		}
		report("slot by hash", formRankedStripes(coded, size.partitionCount),
			formRankedStripes(liveCoded, size.partitionCount))

		pooled := formPooledStripes(coded, len(coded))
		var kept, thinned [][]*blob
		var survivors []*blob
		for number, members := range pooled {
			for position, b := range members {
				b.position = number%size.groupCount*dataCount + position
			}
			remaining := slices.DeleteFunc(slices.Clone(members), isDeleted)
			if len(remaining) == len(members) {
				kept = append(kept, members)
			} else {
				survivors = append(survivors, remaining...)
			}
			if len(remaining) > 0 {
				thinned = append(thinned, remaining)
			}
		}
		report("pooled, new parity only", pooled, thinned)
		report("pooled, regrouped in place", pooled, formRankedStripes(liveCoded, size.groupCount))
		report("pooled, survivors pooled again", pooled, append(kept, formPooledStripes(survivors, len(coded))...))
		for _, poolSize := range []int{70, 280, 1120} {
			report(fmt.Sprint("pools of ", poolSize),
				formPooledStripes(coded, poolSize), formPooledStripes(liveCoded, poolSize))
		}
	}
	return nil
}
