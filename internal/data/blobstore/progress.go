package blobstore

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

// progressSlotCount slots of one page are overwritten in turn, so a torn write leaves the previous record.
const progressSlotCount = 2

// progressSlot is a newer version of the identity file's record.
type progressSlot struct {
	Sequence uint64 `cbor:"1,keyasint"`
	// Base is the record of the identity file that Record supersedes.
	Base   cbor.RawMessage `cbor:"2,keyasint"`
	Record cbor.RawMessage `cbor:"3,keyasint"`
}

func (p *progressSlot) supersedes(identityRecord []byte) bool {
	return bytes.Equal(p.Base, identityRecord)
}

// SaveProgress is SaveIdentity for a frequent change that a damaged file may undo, back to the last
// SaveIdentity. It cannot change the Identity. It overwrites one page, which takes one seek and one flush,
// where replacing the identity file takes three of each.
//
// The file's first pages may take the space of the reserve file, because a delete at format 4 needs a witness.
func (s *Store) SaveProgress(record IdentityRecord) error {
	if err := s.writeNextSlot(record); model.CodeOf(err) != model.CodeDiskFull {
		return err
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.runWithReserve(func() (err error) {
		// This allocates every slot before another program takes the space.
		for slot := 0; slot < progressSlotCount && err == nil; slot++ {
			err = s.writeNextSlot(record)
		}
		return err
	})
}

func (s *Store) writeNextSlot(record IdentityRecord) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	slot := progressSlot{Sequence: s.progress.Sequence + 1, Base: s.identityRecord, Record: codec.Marshal(record)}
	page, content := make([]byte, pageSize), codec.Marshal(slot)
	if record.extractIdentity() != s.GetIdentity() || copy(page[segment.ChecksumSize:], content) < len(content) {
		return model.Errorf(model.CodeInvalidArgument, "the progress record changes the identity or exceeds %d bytes",
			pageSize)
	}
	binary.LittleEndian.PutUint32(page, model.ComputeCRC(page[segment.ChecksumSize:]))
	err := s.options.Queue.RunOperation(diskqueue.Commit, diskqueue.Sync, pageSize, func() error {
		return s.directory.writeProgress(page, int64(slot.Sequence%progressSlotCount)*pageSize, slot.Sequence == 1)
	})
	if err == nil {
		err = s.directory.checkLockFile()
	}
	if err == nil {
		s.progress = slot
	}
	return s.classifyWriteError(err)
}

func (d *directory) writeProgress(page []byte, offset int64, isNewFile bool) error {
	file, err := d.openForWriting(progressFileName)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(page, offset); err == nil {
		err = syncFile(file)
	}
	if err == nil && isNewFile {
		err = d.sync()
	}
	return errors.Join(err, file.Close())
}

// loadProgress finds the newest valid slot. Without one, the identity file counts.
func (s *Store) loadProgress() {
	content, err := s.directory.readFile(progressFileName, nil)
	if err != nil && !isNotExist(err) {
		s.options.Logger.Warn("cannot read the progress file; using the identity file", "error", err)
	}
	for ; err == nil && len(content) >= pageSize; content = content[pageSize:] {
		var slot progressSlot
		body := content[segment.ChecksumSize:pageSize]
		if binary.LittleEndian.Uint32(content) != model.ComputeCRC(body) {
			continue
		}
		if _, err := cbor.UnmarshalFirst(body, &slot); err == nil && slot.Sequence > s.progress.Sequence {
			s.progress = slot
		}
	}
}
