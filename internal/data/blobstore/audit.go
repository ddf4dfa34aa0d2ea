package blobstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"photostore/internal/cluster/model"
	"photostore/internal/data/segment"
)

// Auditor checks blobs against the files on the disk, and so does not rely on the catalog
// alone. It caches the files' sizes, so it serves one batch of checks on one goroutine.
type Auditor struct {
	store *Store
	// fileSizes holds the size of each segment file that was looked up, or zero for a missing one.
	fileSizes map[segment.Number]int64
	// isCatalogChecked means that catalogErr is the result of Store.CheckCatalog.
	isCatalogChecked bool
	catalogErr       error
}

// NewAuditor returns an Auditor for one batch of checks.
func (s *Store) NewAuditor() *Auditor {
	return &Auditor{store: s, fileSizes: map[segment.Number]int64{}}
}

// CheckCatalog returns why the store's listings may lack a blob that the node has stored, or nil.
func (s *Store) CheckCatalog() error {
	if err := s.checkDirectory(); err != nil {
		return fmt.Errorf("cannot read the data directory %s: %w", s.options.Directory, err)
	}
	return s.findHiddenRecordCause()
}

// CheckBlob returns nil if the disk holds the blob that ref describes. It checks that the segment file exists and
// is long enough; with deep set, it also verifies every byte.
//
// CodeBlobMissing and CodeBlobCorrupt are proof that the node has no intact copy. Any other error leaves that unknown.
func (a *Auditor) CheckBlob(ref model.BlobRef, deep bool) error {
	err := a.checkRecord(ref, deep)
	if code := model.CodeOf(err); code != model.CodeBlobMissing && code != model.CodeBlobCorrupt {
		return err
	}
	cause := errors.Unwrap(err)
	if cause == nil && model.CodeOf(err) == model.CodeBlobMissing {
		if !a.isCatalogChecked {
			a.isCatalogChecked, a.catalogErr = true, a.store.CheckCatalog()
		}
		if a.catalogErr != nil {
			return model.Errorf(model.CodeUnavailable, "%w", a.catalogErr)
		}
		return err
	}
	// Every file of an unmounted disk is absent. The check follows the read, which the unmount may just have preceded.
	if directoryErr := a.store.checkDirectory(); directoryErr != nil {
		return model.Errorf(model.CodeUnavailable, "cannot read the data directory %s: %w",
			a.store.options.Directory, directoryErr)
	}
	if cause != nil && !isAnyOf(cause, errChecksumMismatch, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist) {
		return model.Errorf(model.CodeUnavailable, "cannot read blob %s: %w", ref.ID, cause)
	}
	return err
}

// checkRecord is CheckBlob, except that a record which cannot be read counts as missing or corrupt. The error then
// wraps that of the read.
func (a *Auditor) checkRecord(ref model.BlobRef, deep bool) error {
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
		return model.Errorf(model.CodeBlobMissing, "the file of blob %s is missing or truncated: %w",
			ref.ID, errors.Unwrap(err))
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
