package blobstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// The versions of the directory layout. A directory keeps version 1, which the program of cluster
// format 1 can open, until its first record of version 2.
const (
	directoryVersion1 = 1
	directoryVersion2 = 2
)

// Identity binds a directory to a cluster (invariant I10). A new directory has only DiskID and HasPathName.
type Identity struct {
	DiskID    model.DiskID    `cbor:"1,keyasint"`
	ClusterID model.ClusterID `cbor:"2,keyasint"`
	Lineage   model.Lineage   `cbor:"3,keyasint"`
	// HighestIndex is the highest log index of Lineage that the node has recorded.
	HighestIndex model.LogIndex `cbor:"4,keyasint"`
	// PartitionCount must be set before the first write, and never changes afterwards.
	PartitionCount int `cbor:"5,keyasint"`
	// Witness is the newest committed log position that the node has recorded (invariant I8).
	Witness model.Witness `cbor:"6,keyasint,omitzero"`
	// The orphans of the generations below SweptFloor are deleted, and so are the blobs that left
	// the index in the generations below DeletionCursor.
	SweptFloor     model.Generation `cbor:"7,keyasint,omitempty"`
	DeletionCursor model.Generation `cbor:"8,keyasint,omitempty"`
	// CopiedBytes is what backfill has copied to this disk in total.
	CopiedBytes int64 `cbor:"9,keyasint,omitempty"`
	// HasPathName is set in every new directory. The default name of its node depends on its whole path.
	HasPathName bool `cbor:"20,keyasint,omitempty"`
}

type identityFile struct {
	Version  int      `cbor:"1,keyasint"`
	Identity Identity `cbor:"2,keyasint"`
}

// Identity returns the stored identity.
func (s *Store) Identity() Identity {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.identity
}

// SaveIdentity replaces the stored identity atomically and durably. DiskID cannot change, and
// ClusterID and PartitionCount can be set only once.
func (s *Store) SaveIdentity(identity Identity) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	current := s.Identity()
	if identity == current {
		return nil
	}
	if err := checkIdentityChange(current, identity); err != nil {
		return err
	}
	if err := s.directory.writeIdentity(identityFile{Version: s.directoryVersion, Identity: identity}); err != nil {
		return s.classifyWriteError(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.identity = identity
	s.catalog.partitionCount = identity.PartitionCount
	return nil
}

// raiseDirectoryVersion makes the programs that do not know version refuse the directory.
func (s *Store) raiseDirectoryVersion(version int) error {
	if s.directoryVersion >= version {
		return nil
	}
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	if err := s.directory.writeIdentity(identityFile{Version: version, Identity: s.Identity()}); err != nil {
		return err
	}
	s.directoryVersion = version
	return nil
}

// checkDirectory returns an error if the directory is no longer the one that the store has written.
func (s *Store) checkDirectory() error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	lockInfo, err := s.directory.fs.Stat(s.directory.getPath(lockFileName))
	if err != nil {
		return err
	}
	stored, err := s.directory.readIdentity()
	if err == nil && (stored.Identity != s.Identity() || getInode(lockInfo) != s.directory.lockInode) {
		return errors.New("another program has replaced the directory's files")
	}
	return err
}

func checkIdentityChange(current, next Identity) error {
	switch {
	case next.DiskID != current.DiskID:
		return model.Errorf(model.CodeInvalidArgument, "cannot change DiskID from %x to %x", current.DiskID, next.DiskID)
	case current.ClusterID != 0 && next.ClusterID != current.ClusterID:
		return model.Errorf(model.CodeWrongCluster, "the data directory belongs to cluster %x, not %x", current.ClusterID, next.ClusterID)
	case current.PartitionCount != 0 && next.PartitionCount != current.PartitionCount:
		return model.Errorf(model.CodeWrongCluster, "the data directory has %d partitions, not %d", current.PartitionCount, next.PartitionCount)
	case next.PartitionCount > model.MaxPartitionCount || bits.OnesCount(uint(next.PartitionCount)) > 1:
		return model.Errorf(model.CodeInvalidArgument, "PartitionCount %d is not a power of two up to %d", next.PartitionCount, model.MaxPartitionCount)
	}
	return nil
}

func (d *directory) writeIdentity(file identityFile) error {
	if err := d.writeChecksummedFile(temporaryIdentityFileName, codec.Marshal(file), true); err != nil {
		return err
	}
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
	return file, err
}

// createIdentity formats the directory under a new DiskID, which is never zero.
func (d *directory) createIdentity(random io.Reader) (identityFile, error) {
	var entropy [8]byte
	if _, err := io.ReadFull(random, entropy[:]); err != nil {
		return identityFile{}, fmt.Errorf("generate DiskID: %w", err)
	}
	diskID := model.DiskID(max(1, binary.LittleEndian.Uint64(entropy[:])))
	file := identityFile{Version: directoryVersion1, Identity: Identity{DiskID: diskID, HasPathName: true}}
	return file, d.writeIdentity(file)
}
