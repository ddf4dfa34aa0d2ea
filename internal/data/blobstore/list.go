package blobstore

import (
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// Entry describes a stored blob.
type Entry struct {
	Ref model.BlobRef
	// Corrupt is set when the copy failed a verification. The copy is kept, since it may be the only
	// one, until PutAsync replaces it, Delete removes it or Verify succeeds.
	Corrupt bool
	// IsRecovered means that an earlier process wrote the record. Open may know it only from an index file.
	IsRecovered bool
}

// ListPartitions returns the partitions that hold blobs, in ascending order.
func (s *Store) ListPartitions() []model.PartitionID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalog.ListPartitions()
}

// ComputeDigestBelow returns the digest of a partition's generations below bound. While they include a
// corrupt copy, it differs from that of any set of blobs. Its cost follows the number of other blobs.
func (s *Store) ComputeDigestBelow(id model.PartitionID, bound model.Generation) model.Digest {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalog.ComputeDigestBelow(id, bound)
}

// List returns up to limit blobs of a partition whose IDs are at least from, in ascending order.
func (s *Store) List(id model.PartitionID, from model.BlobID, limit int) []Entry {
	page := s.listEntries(id, from, limit)
	result := make([]Entry, len(page))
	for index, e := range page {
		result[index] = Entry{Ref: e.GetRef(), Corrupt: e.IsCorrupt(), IsRecovered: e.Segment <= s.lastRecoveredNumber}
	}
	return result
}

func (s *Store) listEntries(id model.PartitionID, from model.BlobID, limit int) []segment.Entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entries := s.catalog.GetEntriesFrom(id, from)
	return append([]segment.Entry(nil), entries[:min(len(entries), limit)]...)
}

// Stat returns the size and checksum of a blob, or CodeBlobMissing. It performs no I/O.
func (s *Store) Stat(id model.BlobID) (model.BlobRef, error) {
	e, err := s.findEntry(id)
	return e.GetRef(), err
}

func (s *Store) findEntry(id model.BlobID) (segment.Entry, error) {
	s.mutex.RLock()
	e, found := s.catalog.FindEntry(id)
	s.mutex.RUnlock()
	if !found {
		return segment.Entry{}, model.Errorf(model.CodeBlobMissing, "blob %s is not on this disk", id)
	}
	return e, nil
}

// CountCatalogHeapBytes returns the part of the catalog that the garbage collector counts.
func (s *Store) CountCatalogHeapBytes() int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalog.CountHeapBytes()
}
