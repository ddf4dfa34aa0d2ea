package blobstore

import "photostore/internal/cluster/model"

// Entry describes a stored blob.
type Entry struct {
	Ref model.BlobRef
	// Corrupt is set when the copy failed a verification. The copy is kept, since it may be the only
	// one, until PutAsync replaces it, Delete removes it or Verify succeeds.
	Corrupt bool
}

// ListPartitions returns the partitions that hold blobs, in ascending order.
func (s *Store) ListPartitions() []model.PartitionID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.catalog.listPartitions()
}

// ComputeDigestBelow returns the digest of a partition's generations below bound. While they include a
// corrupt copy, it differs from that of any set of blobs. Its cost follows the number of other blobs.
func (s *Store) ComputeDigestBelow(id model.PartitionID, bound model.Generation) model.Digest {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	p := s.catalog.partitions[id]
	if p == nil {
		return model.Digest{}
	}
	digest := p.digest
	start, _ := searchEntries(p.entries, model.FirstBlobID(bound))
	for _, e := range p.entries[start:] {
		e.updateDigest(&digest, -1)
	}
	return digest
}

// List returns up to limit blobs of a partition whose IDs are at least from, in ascending order.
func (s *Store) List(id model.PartitionID, from model.BlobID, limit int) []Entry {
	page := s.listEntries(id, from, limit)
	result := make([]Entry, len(page))
	for index, e := range page {
		result[index] = Entry{Ref: e.getRef(), Corrupt: e.isCorrupt()}
	}
	return result
}

func (s *Store) listEntries(id model.PartitionID, from model.BlobID, limit int) []entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entries := s.catalog.getEntries(id)
	start, _ := searchEntries(entries, from)
	entries = entries[start:]
	return append([]entry(nil), entries[:min(len(entries), limit)]...)
}

// Stat returns the size and checksum of a blob, or CodeBlobMissing. It performs no I/O.
func (s *Store) Stat(id model.BlobID) (model.BlobRef, error) {
	e, err := s.findEntry(id)
	return e.getRef(), err
}

func (s *Store) findEntry(id model.BlobID) (entry, error) {
	s.mutex.RLock()
	e, found := s.catalog.findEntry(id)
	s.mutex.RUnlock()
	if !found {
		return entry{}, model.Errorf(model.CodeBlobMissing, "blob %s is not on this disk", id)
	}
	return e, nil
}
