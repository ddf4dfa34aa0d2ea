package index

import (
	"bytes"
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// table is the first byte of a row's key. docs/formats.md gives each table's keys and values.
// Integers in keys are big-endian.
type table byte

const (
	tableHeader       table = 'H'
	tableBucket       table = 'B'
	tableAccessKey    table = 'K'
	tableDataKey      table = 'Y'
	tableNode         table = 'N'
	tablePartition    table = 'P'
	tableDigest       table = 'D'
	tableSession      table = 'S'
	tableResult       table = 'R'
	tableChange       table = 'C'
	tableRecentChange table = 'c'

	tableBlob            table = 'b'
	tablePendingDeletion table = 'd'
	tableDeletion        table = 'e'
	tableGenerationLog   table = 'g'
	// tableSharedBlobs counts the further versions that have the same blobs, by the ID of the first blob.
	tableSharedBlobs table = 'l'

	// tableCurrent has the newest version of each key, unless that is a delete marker. A lookup
	// and a listing of objects therefore never step over old versions or markers.
	tableCurrent table = 'o'
	// tableHistory has all other versions, newest first. A key without a row in tableCurrent has
	// either no row here or a delete marker first.
	tableHistory table = 'v'
	// tableNullVersion has the version ID of each null version that is in tableHistory.
	tableNullVersion table = 'n'

	tableUsage table = 'U'

	tableUpload table = 'u'
	// tableUnlistedUpload has the internal and the completed uploads.
	tableUnlistedUpload table = 't'
	tablePart           table = 'p'
	tableStaged         table = 's'

	// The tables from firstLocalTable on differ between members. They hold the key filter. The chunks
	// come last, so that a flush without one does not overlap them.
	firstLocalTable        = tableFilterLog
	tableFilterLog   table = 'x'
	tableFilterCopy  table = 'y'
	tableFilterChunk table = 'z'
)

const (
	// numberKeySize is the size of a table and a 64-bit number, such as a bucket ID.
	numberKeySize = 1 + 8
	blobIDSize    = len(model.BlobID{})
	// escapedZero replaces a zero byte of an object key that a suffix follows, and keyTerminator
	// ends that key. Rows then sort by object key first, whatever bytes it contains.
	escapedZero   = "\x00\xff"
	keyTerminator = "\x00\x00"
)

func (t table) encodePrefix() []byte { return []byte{byte(t)} }

func (t table) encodeName(name string) []byte { return append(t.encodePrefix(), name...) }

func (t table) encodeNumber(number uint64) []byte { return t.allocateKey(number, 0) }

func (t table) allocateKey(number uint64, suffixSize int) []byte {
	key := append(make([]byte, 0, numberKeySize+suffixSize), byte(t))
	return binary.BigEndian.AppendUint64(key, number)
}

func (t table) encodeNumbers(first, second uint64) []byte {
	return binary.BigEndian.AppendUint64(t.allocateKey(first, 8), second)
}

func (t table) encodeObjectKey(target indexcmd.ObjectKey) []byte {
	return t.appendObjectKey(make([]byte, 0, numberKeySize+len(target.Key)), target)
}

func (t table) appendObjectKey(key []byte, target indexcmd.ObjectKey) []byte {
	return append(binary.BigEndian.AppendUint64(append(key, byte(t)), uint64(target.Bucket)), target.Key...)
}

// encodeEscapedKey returns the prefix that all rows of one object key share in a table whose keys
// have a suffix.
func (t table) encodeEscapedKey(target indexcmd.ObjectKey) []byte {
	key := t.allocateKey(uint64(target.Bucket), len(target.Key)+len(keyTerminator)+8)
	for i := range len(target.Key) {
		if target.Key[i] == 0 {
			key = append(key, escapedZero...)
		} else {
			key = append(key, target.Key[i])
		}
	}
	return append(key, keyTerminator...)
}

func (t table) encodeSuffixedKey(target indexcmd.ObjectKey, suffix uint64) []byte {
	return binary.BigEndian.AppendUint64(t.encodeEscapedKey(target), suffix)
}

func encodeHistoryKey(target indexcmd.ObjectKey, version model.VersionID) []byte {
	return tableHistory.encodeSuffixedKey(target, ^uint64(version))
}

// decodeObjectKey returns the bucket and the object key of a row of versions or uploads.
func decodeObjectKey(rowKey []byte) indexcmd.ObjectKey {
	name := rowKey[numberKeySize:]
	if table(rowKey[0]) != tableCurrent {
		name = name[:len(name)-len(keyTerminator)-8]
		if bytes.IndexByte(name, 0) >= 0 {
			name = bytes.ReplaceAll(name, []byte(escapedZero), []byte{0})
		}
	}
	return indexcmd.ObjectKey{Bucket: model.BucketID(decodeNumber(rowKey)), Key: string(name)}
}

// decodeNumber returns the number that follows the table in a key.
func decodeNumber(rowKey []byte) uint64 { return binary.BigEndian.Uint64(rowKey[1:]) }

// decodeBlobID returns the blob ID with which a key ends.
func decodeBlobID(rowKey []byte) model.BlobID { return model.BlobID(rowKey[len(rowKey)-blobIDSize:]) }

func encodeBlobPrefix(partition model.PartitionID) []byte {
	key := append(make([]byte, 0, 1+2+blobIDSize), byte(tableBlob))
	return binary.BigEndian.AppendUint16(key, uint16(partition))
}

func encodeBlobKey(partition model.PartitionID, id model.BlobID) []byte {
	return append(encodeBlobPrefix(partition), id[:]...)
}

func encodeDeletionKey(generation model.Generation, partition model.PartitionID, id model.BlobID) []byte {
	key := tableDeletion.allocateKey(uint64(generation), 2+blobIDSize)
	return append(binary.BigEndian.AppendUint16(key, uint16(partition)), id[:]...)
}

func encodeStagedKey(upload model.UploadID, id model.BlobID) []byte {
	return append(tableStaged.allocateKey(uint64(upload), blobIDSize), id[:]...)
}

// computePrefixEnd returns the first key after all keys with the prefix, or nil if there is none.
func computePrefixEnd(prefix []byte) []byte {
	for size := len(prefix); size > 0; size-- {
		if prefix[size-1] != 0xff {
			end := slices.Clone(prefix[:size])
			end[size-1]++
			return end
		}
	}
	return nil
}

// computeSuccessor returns the first key after key.
func computeSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }
