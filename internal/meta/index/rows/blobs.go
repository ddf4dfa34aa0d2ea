package rows

import (
	"encoding/binary"
	"time"

	"photostore/internal/cluster/model"
)

// AppendBlobContent appends the value of a row of TableBlob or TableStaged.
func AppendBlobContent(data []byte, blob model.BlobRef) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(data, blob.CRC), uint64(blob.Size))
}

// DecodeBlob decodes a row of TableBlob or TableStaged.
func (r *Reader) DecodeBlob(key, value []byte) model.BlobRef {
	const crcSize = 4
	blob := model.BlobRef{ID: DecodeBlobID(key)}
	size, _ := r.DecodeUvarint(value[min(crcSize, len(value)):])
	if r.err == nil {
		blob.Size, blob.CRC = uint32(size), binary.LittleEndian.Uint32(value)
	}
	return blob
}

// BlobsPerPurge bounds a row of TablePendingDeletion, and roughly the work of one purge.
const BlobsPerPurge = 512

// PendingDeletion is a row of TablePendingDeletion: blobs that one batch released.
type PendingDeletion struct {
	_          struct{} `cbor:",toarray"`
	Generation model.Generation
	Uptime     time.Duration
	Blobs      []model.BlobRef
}

// ReadOldestPendingRow returns the head of TablePendingDeletion, or nil.
func (s *State) ReadOldestPendingRow(reader *Reader) *PendingDeletion {
	if s.PendingDeletionHead == s.PendingDeletionTail {
		return nil
	}
	return DecodeRecord[PendingDeletion](reader, reader.Get(TablePendingDeletion.EncodeNumber(s.PendingDeletionHead)))
}

// ReadPurgeableRow returns the head of TablePendingDeletion if its grace period has ended, or nil.
//
// The floor alone guarantees the grace period, and that a purged blob never returns. The uptime
// spreads the purge of one generation's blobs over a generation, at the rate of their deletion.
func (s *State) ReadPurgeableRow(reader *Reader) *PendingDeletion {
	row := s.ReadOldestPendingRow(reader)
	if row == nil || s.IsFromBackup(row.Generation) {
		return row
	}
	if s.keepsDeletedBlobs() || row.Generation >= s.GetFloor() ||
		s.Uptime-row.Uptime < s.Settings.GCGrace+s.GetGenerationInterval() {
		return nil
	}
	return row
}

// keepsDeletedBlobs reports whether the operator has turned collection off, so that a restore can return deleted
// objects. Their blobs stay in the index, because repair, rebalancing and retirement copy no others. An index that may
// have lost changes purges nevertheless: the disks may have erased those blobs, which no partition could then confirm.
func (s *State) keepsDeletedBlobs() bool {
	return s.Format >= model.Format6 && !s.Settings.CollectionEnabled && !s.Settings.NeedsSalvage(s.Lineage) &&
		s.Settings.PossibleLossAt == 0
}
