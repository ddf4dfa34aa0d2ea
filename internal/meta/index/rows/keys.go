package rows

import (
	"bytes"
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// Table is the first byte of a row's key. The package comment gives each table's keys and values.
// Integers in keys are big-endian.
type Table byte

// The tables of the index.
const (
	TableHeader       Table = 'H'
	TableBucket       Table = 'B'
	TableAccessKey    Table = 'K'
	TableDataKey      Table = 'Y'
	TableGateways     Table = 'G'
	TableMirrors      Table = 'I'
	TableLogNodes     Table = 'L'
	TableNode         Table = 'N'
	TablePartition    Table = 'P'
	TableDigest       Table = 'D'
	TableSession      Table = 'S'
	TableResult       Table = 'R'
	TableChange       Table = 'C'
	TableRecentChange Table = 'c'
	TableSignedChange Table = 'i'
	TableRetry        Table = 'j'

	TableBlob            Table = 'b'
	TablePendingDeletion Table = 'd'
	TableDeletion        Table = 'e'
	TableGenerationLog   Table = 'g'
	// TableSharedBlobs counts the further versions that have the same blobs, by the ID of the first blob.
	TableSharedBlobs Table = 'l'
	// TableLinkedCopy names the versions that the labels of their blobs do not describe, by the ID of the first blob.
	TableLinkedCopy Table = 'k'
	// TableStaleLabel has the lists of blobs that only such versions hold, oldest first.
	TableStaleLabel Table = 'f'

	// TableCodingQueue has the blobs that await a stripe, by size. TableLocation has the stripe ID of each coded blob.
	TableCodingQueue Table = 'Q'
	TableLocation    Table = 'O'
	TableStripe      Table = 'T'
	// TableDamagedStripe names the stripes that are to be rewritten or purged, oldest first.
	TableDamagedStripe Table = 'w'

	TableRecoveryChain Table = 'F'
	// TableSegmentBlob has the blobs of the recovery log's segments, by the index of their last entry.
	TableSegmentBlob Table = 'W'
	// TableCheckpointBlob has those of its checkpoints, by recoverylog.CheckpointID.
	TableCheckpointBlob Table = 'X'

	// TableCurrent has the newest version of each key, unless that is a delete marker. A lookup
	// and a listing of objects therefore never step over old versions or markers.
	TableCurrent Table = 'o'
	// TableHistory has all other versions, newest first. A key without a row in TableCurrent has
	// either no row here or a delete marker first.
	TableHistory Table = 'v'
	// TableNullVersion has the version ID of each null version that is in TableHistory.
	TableNullVersion Table = 'n'
	// TableMovedNullVersion has a row for each slot of a ChangeHash for which Reader.HasMovedNullVersion is true.
	TableMovedNullVersion Table = 'q'
	// TableRemovedDelete has the result of Reader.ReadRemovedDeleteTime for each slot of a ChangeHash.
	TableRemovedDelete Table = 'm'
	// TableHiddenDate has the result of Reader.ReadHiddenDate for each slot of a ChangeHash.
	TableHiddenDate Table = 'h'

	// TableBucketLoss has the result of Reader.ReadBucketLossTime for each bucket.
	TableBucketLoss Table = 'M'
	// TableDestructionLog has the change.Change records, by log index.
	TableDestructionLog Table = 'A'
	// TableRewindChange has the keys that were changed during a Rewind, by its target.
	TableRewindChange Table = 'V'

	TableDestinations Table = 'E'
	// TableEvent has the EventRows. See EncodeEventKey.
	TableEvent Table = 'a'

	TableUsage Table = 'U'

	TableUpload Table = 'u'
	// TableUnlistedUpload has the internal and the completed uploads.
	TableUnlistedUpload Table = 't'
	TablePart           Table = 'p'
	TableStaged         Table = 's'
	// TableBackdatable has the log index that created each internal upload that may still be backdated.
	TableBackdatable Table = 'r'

	// FirstLocalTable and the later tables differ between members. They hold the chain of transactions, after the row
	// of TableFilterCopy. Until release 0.5.0 they also held a filter of all keys.
	FirstLocalTable        = TableFilterLog
	TableFilterLog   Table = 'x'
	TableFilterCopy  Table = 'y'
	TableFilterChunk Table = 'z'
)

const (
	// NumberKeySize is the size of a table and a 64-bit number, such as a bucket ID.
	NumberKeySize = 1 + 8
	blobIDSize    = len(model.BlobID{})
	// escapedZero replaces a zero byte of an object key that a suffix follows.
	escapedZero = "\x00\xff"
	// KeyTerminator ends such a key. Rows then sort by object key first, whatever bytes it contains.
	KeyTerminator = "\x00\x00"
)

// EncodePrefix returns the prefix of all keys of the table.
func (t Table) EncodePrefix() []byte { return []byte{byte(t)} }

// EncodeName returns the key that consists of the table and name.
func (t Table) EncodeName(name string) []byte { return append(t.EncodePrefix(), name...) }

// EncodeNumber returns the key, or the prefix, that consists of the table and number.
func (t Table) EncodeNumber(number uint64) []byte { return t.allocateKey(number, 0) }

func (t Table) allocateKey(number uint64, suffixSize int) []byte {
	key := append(make([]byte, 0, NumberKeySize+suffixSize), byte(t))
	return binary.BigEndian.AppendUint64(key, number)
}

// EncodeNumbers is EncodeNumber for two numbers.
func (t Table) EncodeNumbers(first, second uint64) []byte {
	return binary.BigEndian.AppendUint64(t.allocateKey(first, 8), second)
}

// EncodeObjectKey returns the key of target in a table that has one row for each object key.
func (t Table) EncodeObjectKey(target indexcmd.ObjectKey) []byte {
	return t.AppendObjectKey(make([]byte, 0, NumberKeySize+len(target.Key)), target)
}

// AppendObjectKey appends the result of EncodeObjectKey to key.
func (t Table) AppendObjectKey(key []byte, target indexcmd.ObjectKey) []byte {
	return append(binary.BigEndian.AppendUint64(append(key, byte(t)), uint64(target.Bucket)), target.Key...)
}

// EncodeEscapedKey returns the prefix that all rows of one object key share in a table whose keys
// have a suffix.
func (t Table) EncodeEscapedKey(target indexcmd.ObjectKey) []byte {
	key := t.allocateKey(uint64(target.Bucket), len(target.Key)+len(KeyTerminator)+8)
	for i := range len(target.Key) {
		if target.Key[i] == 0 {
			key = append(key, escapedZero...)
		} else {
			key = append(key, target.Key[i])
		}
	}
	return append(key, KeyTerminator...)
}

// EncodeSuffixedKey returns a key of target in a table that has several rows for each object key.
func (t Table) EncodeSuffixedKey(target indexcmd.ObjectKey, suffix uint64) []byte {
	return binary.BigEndian.AppendUint64(t.EncodeEscapedKey(target), suffix)
}

// EncodeHistoryKey returns a key of TableHistory.
func EncodeHistoryKey(target indexcmd.ObjectKey, version model.VersionID) []byte {
	return TableHistory.EncodeSuffixedKey(target, ^uint64(version))
}

// DecodeObjectKey returns the bucket and the object key of a row of versions or uploads.
func DecodeObjectKey(rowKey []byte) indexcmd.ObjectKey {
	name := rowKey[NumberKeySize:]
	if Table(rowKey[0]) != TableCurrent {
		name = name[:len(name)-len(KeyTerminator)-8]
		if bytes.IndexByte(name, 0) >= 0 {
			name = bytes.ReplaceAll(name, []byte(escapedZero), []byte{0})
		}
	}
	return indexcmd.ObjectKey{Bucket: model.BucketID(DecodeNumber(rowKey)), Key: string(name)}
}

// DecodeNumber returns the number that follows the table in a key.
func DecodeNumber(rowKey []byte) uint64 { return binary.BigEndian.Uint64(rowKey[1:]) }

// DecodeBlobID returns the blob ID with which a key ends.
func DecodeBlobID(rowKey []byte) model.BlobID { return model.BlobID(rowKey[len(rowKey)-blobIDSize:]) }

// EncodeBlobPrefix returns the prefix of the partition's keys in TableBlob.
func EncodeBlobPrefix(partition model.PartitionID) []byte {
	key := append(make([]byte, 0, 1+2+blobIDSize), byte(TableBlob))
	return binary.BigEndian.AppendUint16(key, uint16(partition))
}

// EncodeBlobKey returns a key of TableBlob.
func EncodeBlobKey(partition model.PartitionID, id model.BlobID) []byte {
	return append(EncodeBlobPrefix(partition), id[:]...)
}

// EncodeDeletionKey returns a key of TableDeletion.
func EncodeDeletionKey(generation model.Generation, partition model.PartitionID, id model.BlobID) []byte {
	key := TableDeletion.allocateKey(uint64(generation), 2+blobIDSize)
	if partition.IsSlot() {
		// No ID in the ring's last partition begins with this third byte.
		return append(binary.BigEndian.AppendUint32(append(key, 0xff, 0xff, 0xff), uint32(partition)), id[:]...)
	}
	return append(binary.BigEndian.AppendUint16(key, uint16(partition)), id[:]...)
}

// EncodeStagedKey returns a key of TableStaged.
func EncodeStagedKey(upload model.UploadID, id model.BlobID) []byte {
	return TableStaged.EncodeOwnedBlobKey(uint64(upload), id)
}

// EncodeOwnedBlobKey returns a key of a table that lists blobs by the number of their owner.
func (t Table) EncodeOwnedBlobKey(owner uint64, id model.BlobID) []byte {
	return append(t.allocateKey(owner, blobIDSize), id[:]...)
}

// ComputePrefixEnd returns the first key after all keys with the prefix, or nil if there is none.
func ComputePrefixEnd(prefix []byte) []byte {
	for size := len(prefix); size > 0; size-- {
		if prefix[size-1] != 0xff {
			end := slices.Clone(prefix[:size])
			end[size-1]++
			return end
		}
	}
	return nil
}

// ComputeSuccessor returns the first key after key.
func ComputeSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }
