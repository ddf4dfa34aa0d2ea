package catalog

import (
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// Builder fills an empty Catalog with entries that arrive in any order.
type Builder struct {
	target      *Catalog
	entryCounts []int
	partitions  []*partition
}

// NewBuilder returns a builder for entryCounts[id] entries in each partition id.
func (c *Catalog) NewBuilder(entryCounts []int) *Builder {
	return &Builder{target: c, entryCounts: entryCounts, partitions: make([]*partition, len(entryCounts))}
}

// AddEntries copies entries. They become visible in Finish.
func (b *Builder) AddEntries(entries []segment.Entry) {
	for _, e := range entries {
		id := e.ID.Partition(b.target.PartitionCount)
		if b.partitions[id] == nil {
			b.partitions[id] = &partition{}
			b.partitions[id].reallocate(b.entryCounts[id])
		}
		b.partitions[id].entries = append(b.partitions[id].entries, e)
	}
}

// CopyResolver returns the one to keep of several copies of a blob, which are ordered newest first.
type CopyResolver func(copies []segment.Entry) (segment.Entry, error)

// Finish sorts the entries and makes one copy of each blob visible.
func (b *Builder) Finish(resolveCopies CopyResolver) error {
	var sorters errgroup.Group
	sorters.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range b.partitions {
		if p != nil {
			sorters.Go(func() error { slices.SortFunc(p.entries, compareRecoveredEntries); return nil })
		}
	}
	if err := sorters.Wait(); err != nil {
		return err
	}
	for id, p := range b.partitions {
		if p != nil {
			if err := b.target.addRecoveredPartition(model.PartitionID(id), p, resolveCopies); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareRecoveredEntries orders by ID. Among the copies of one blob, which a crash during
// compaction or repair leaves, it puts the newest first.
func compareRecoveredEntries(a, b segment.Entry) int {
	if order := compareIDs(&a.ID, &b.ID); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(b.Segment, a.Segment), cmp.Compare(b.Offset, a.Offset))
}

// addRecoveredPartition keeps one copy of each blob in the sorted entries of p.
func (c *Catalog) addRecoveredPartition(id model.PartitionID, p *partition, resolveCopies CopyResolver) error {
	entries := p.entries
	p.entries = entries[:0]
	for len(entries) > 0 {
		copyCount := 1
		for copyCount < len(entries) && entries[copyCount].ID == entries[0].ID {
			copyCount++
		}
		kept := entries[0]
		if copyCount > 1 {
			var err error
			kept, err = resolveCopies(entries[:copyCount])
			if err != nil {
				return err
			}
		}
		p.entries, entries = append(p.entries, kept), entries[copyCount:]
		c.updateCounters(p, kept, 1)
	}
	c.partitions[id] = p
	return nil
}
