package blobstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"github.com/fxamacker/cbor/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
)

// The versions of the directory layout. A directory keeps version 1, which the program of cluster
// format 1 can open, until its first record of version 2.
const (
	directoryVersion1 = 1
	directoryVersion2 = 2
)

// Identity binds a directory to a cluster (invariant I10). A new directory has only DiskID and HasPathName.
//
// The identity file also holds the state that must change atomically with these fields. The store
// does not interpret it. Its owner embeds Identity in a struct, whose CBOR keys are 3, 4 and 6 to 19.
type Identity struct {
	DiskID    model.DiskID    `cbor:"1,keyasint"`
	ClusterID model.ClusterID `cbor:"2,keyasint"`
	// PartitionCount must be set before the first write, and never changes afterwards.
	PartitionCount int `cbor:"5,keyasint"`
	// HasPathName is set in every new directory. The default name of its node depends on its whole path.
	HasPathName bool `cbor:"20,keyasint,omitempty"`
}

// IdentityRecord is an Identity, or a struct that embeds one.
type IdentityRecord interface{ extractIdentity() Identity }

func (i Identity) extractIdentity() Identity { return i }

type identityFile struct {
	Version int `cbor:"1,keyasint"`
	// Record is the encoded IdentityRecord, and identity the store's part of it.
	Record   cbor.RawMessage `cbor:"2,keyasint"`
	identity Identity
}

func newIdentityFile(version int, record IdentityRecord) identityFile {
	return identityFile{Version: version, Record: codec.Marshal(record), identity: record.extractIdentity()}
}

// GetIdentity returns the stored identity.
func (s *Store) GetIdentity() Identity {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.identity
}

// DecodeIdentity fills record, which is a pointer, with what SaveIdentity or SaveProgress stored last.
func (s *Store) DecodeIdentity(record IdentityRecord) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if s.progress.supersedes(s.identityRecord) {
		return codec.Unmarshal(s.progress.Record, record)
	}
	return codec.Unmarshal(s.identityRecord, record)
}

// SaveIdentity replaces the stored record atomically and durably. DiskID cannot change, and
// ClusterID and PartitionCount can be set only once.
func (s *Store) SaveIdentity(record IdentityRecord) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	file := newIdentityFile(s.directoryVersion, record)
	if err := checkIdentityChange(s.GetIdentity(), file.identity); err != nil {
		return err
	}
	if err := cmp.Or(s.directory.writeIdentity(file), s.directory.checkLockFile()); err != nil {
		return s.classifyWriteError(err)
	}
	s.identityRecord = file.Record
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.identity = file.identity
	s.catalog.PartitionCount = file.identity.PartitionCount
	return nil
}

// raiseDirectoryVersion makes the programs that do not know version refuse the directory.
func (s *Store) raiseDirectoryVersion(version int) error {
	if s.directoryVersion >= version {
		return nil
	}
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.directory.writeIdentity(identityFile{Version: version, Record: s.identityRecord}); err != nil {
		return err
	}
	s.directoryVersion = version
	return nil
}

// checkDirectory returns an error if the directory is no longer the one that the store has written.
func (s *Store) checkDirectory() error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.directory.checkLockFile(); err != nil {
		return err
	}
	stored, err := s.directory.readIdentity()
	if err == nil && !bytes.Equal(stored.Record, s.identityRecord) {
		return errDirectoryReplaced
	}
	return err
}

var errDirectoryReplaced = errors.New("another program has replaced the directory's files")

// checkLockFile returns an error unless d.path still names the directory that was opened.
func (d *directory) checkLockFile() error {
	lockInfo, err := d.fs.Stat(d.getPath(lockFileName))
	if err == nil && getInode(lockInfo) != d.lockInode {
		return errDirectoryReplaced
	}
	return err
}

func checkIdentityChange(current, next Identity) error {
	switch {
	case next.DiskID != current.DiskID:
		return model.Errorf(model.CodeInvalidArgument,
			"cannot change DiskID from %x to %x", current.DiskID, next.DiskID)
	case current.ClusterID != 0 && next.ClusterID != current.ClusterID:
		return model.Errorf(model.CodeWrongCluster, "the data directory belongs to cluster %x, not %x",
			current.ClusterID, next.ClusterID)
	case current.PartitionCount != 0 && next.PartitionCount != current.PartitionCount:
		return model.Errorf(model.CodeWrongCluster, "the data directory has %d partitions, not %d",
			current.PartitionCount, next.PartitionCount)
	case next.PartitionCount > model.MaxPartitionCount || bits.OnesCount(uint(next.PartitionCount)) > 1:
		return model.Errorf(model.CodeInvalidArgument, "PartitionCount %d is not a power of two up to %d",
			next.PartitionCount, model.MaxPartitionCount)
	}
	return nil
}

func (d *directory) writeIdentity(file identityFile) error {
	job := d.queue.NewJob(diskqueue.Commit)
	defer job.Finish()
	job.BeginOperation(diskqueue.Sync, 0)
	if err := d.writeChecksummedFile(temporaryIdentityFileName, codec.Marshal(file), true); err != nil {
		return err
	}
	job.BeginOperation(diskqueue.Sync, 0)
	if err := d.fs.Rename(d.getPath(temporaryIdentityFileName), d.getPath(identityFileName)); err != nil {
		return err
	}
	return d.sync()
}

func (d *directory) readIdentity() (identityFile, error) {
	var file identityFile
	content, err := d.readChecksummedFile(identityFileName, nil)
	if err == nil {
		err = codec.Unmarshal(content, &file)
	}
	if err == nil && file.Version != directoryVersion1 && file.Version != directoryVersion2 {
		err = fmt.Errorf("the directory has format version %d, and this program reads versions %d to %d",
			file.Version, directoryVersion1, directoryVersion2)
	}
	if err == nil {
		err = codec.Unmarshal(file.Record, &file.identity)
	}
	return file, err
}

// createIdentity formats the directory under a new DiskID, which is never zero.
func (d *directory) createIdentity(random io.Reader) (identityFile, error) {
	var entropy [8]byte
	if _, err := io.ReadFull(random, entropy[:]); err != nil {
		return identityFile{}, fmt.Errorf("generate DiskID: %w", err)
	}
	diskID := model.DiskID(max(1, binary.LittleEndian.Uint64(entropy[:])))
	file := newIdentityFile(directoryVersion1, Identity{DiskID: diskID, HasPathName: true})
	return file, d.writeIdentity(file)
}
