package blobstore

import (
	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// Auditor checks blobs against the files on the disk, and so does not rely on the catalog
// alone. It caches the files' sizes, so it serves one batch of checks on one goroutine.
type Auditor struct {
	store *Store
	// fileSizes holds the size of each segment file that was looked up, or zero for a missing one.
	fileSizes map[segment.Number]int64
}

// NewAuditor returns an Auditor for one batch of checks.
func (s *Store) NewAuditor() *Auditor {
	return &Auditor{store: s, fileSizes: map[segment.Number]int64{}}
}

// CheckBlob returns nil if the disk holds the blob that ref describes, and otherwise
// CodeBlobMissing, CodeBlobCorrupt or CodeUnavailable. It checks that the segment file exists and
// is long enough; with deep set, it also verifies every byte.
func (a *Auditor) CheckBlob(ref model.BlobRef, deep bool) error {
	e, err := a.store.findEntry(ref.ID)
	if err != nil {
		return err
	}
	isLogged := e.Segment.IsInUploadLog()
	isInFile := isLogged || e.GetEndOffset() <= a.getFileSize(e.Segment)
	if deep || isLogged || !isInFile || e.IsCorrupt() {
		// Verify also follows a record that compaction has moved meanwhile.
		err = a.store.Verify(ref.ID)
	}
	switch {
	case !isInFile && model.CodeOf(err) == model.CodeBlobCorrupt:
		return model.Errorf(model.CodeBlobMissing, "the file of blob %s is missing or truncated", ref.ID)
	case err == nil && e.GetRef() != ref:
		return model.Errorf(model.CodeBlobCorrupt,
			"blob %s has %d bytes with CRC %08x; expected %d bytes with CRC %08x",
			ref.ID, e.GetSize(), e.CRC, ref.Size, ref.CRC)
	}
	return err
}

func (a *Auditor) getFileSize(number segment.Number) int64 {
	size, found := a.fileSizes[number]
	if !found {
		if info, err := a.store.directory.statSegment(number); err == nil {
			size = info.Size()
		} else {
			// A cached descriptor would hide that the file was removed.
			a.store.readers.evict(number)
		}
		a.fileSizes[number] = size
	}
	return size
}
