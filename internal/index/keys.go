package index

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"photostore/internal/model"
	"photostore/internal/wire"
)

// The first byte of a key names its table.
const (
	tableHeader     = 'H'
	tableBucket     = 'B' // bucket ID
	tableAccessKey  = 'A' // access key ID
	tableNode       = 'N' // node ID
	tablePartition  = 'P' // partition ID
	tableDigest     = 'G' // partition ID
	tableSession    = 'S' // session
	tableResult     = 'R' // session, sequence
	tableChangeSlot = 'T' // slot
	tableBlob       = 'b' // partition ID, blob ID
	tableDoomed     = 'd' // generation, blob ID
	tableObject     = 'o' // bucket ID, key
	tablePart       = 'p' // upload ID, part number
	tableStaged     = 's' // upload ID, blob ID
	tableUpload     = 'u' // bucket ID, escaped key, upload ID
	tableVersion    = 'v' // bucket ID, escaped key, inverted version ID
	tableDeletion   = 'x' // generation, partition ID, blob ID
)

const changeSlotCount = 1 << 18

func newKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 96), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func getLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func getLastBlobID(key []byte) model.BlobID { return model.BlobID(key[len(key)-len(model.BlobID{}):]) }

func newObjectKey(target wire.ObjectKey) []byte {
	return append(newKey(tableObject, uint64(target.Bucket)), target.Key...)
}

// newEscapedPrefix is a prefix of the rows of every key that begins with prefix.
func newEscapedPrefix(table byte, bucket model.BucketID, prefix string) []byte {
	return append(newKey(table, uint64(bucket)), bytes.ReplaceAll([]byte(prefix), []byte{0}, []byte{0, 0xff})...)
}

// newGroupPrefix is the prefix of the rows of exactly one key.
func newGroupPrefix(table byte, target wire.ObjectKey) []byte {
	return append(newEscapedPrefix(table, target.Bucket, target.Key), 0, 1)
}

func parseGroupKey(row []byte) wire.ObjectKey {
	return wire.ObjectKey{
		Bucket: model.BucketID(binary.BigEndian.Uint64(row[1:])),
		Key:    string(bytes.ReplaceAll(row[9:len(row)-10], []byte{0, 0xff}, []byte{0})),
	}
}

func newVersionKey(target wire.ObjectKey, version model.VersionID) []byte {
	return binary.BigEndian.AppendUint64(newGroupPrefix(tableVersion, target), ^uint64(version))
}

func newUploadKey(ref wire.UploadRef) []byte {
	return binary.BigEndian.AppendUint64(newGroupPrefix(tableUpload, ref.Target), uint64(ref.ID))
}

func newBlobKey(partition model.PartitionID, id model.BlobID) []byte {
	return append(newKey(tableBlob, uint64(partition)), id[:]...)
}

func newChangeSlotKey(target wire.ObjectKey) []byte {
	return newKey(tableChangeSlot, uint64(crc32.ChecksumIEEE(newObjectKey(target))%changeSlotCount))
}

// computeSuccessor returns the least key above every key that has the prefix.
func computeSuccessor(prefix []byte) []byte {
	end := len(prefix)
	for prefix[end-1] == 0xff {
		end--
	}
	successor := bytes.Clone(prefix[:end])
	successor[end-1]++
	return successor
}
