package flashcache

// The package comment specifies the files of a region.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
)

const (
	formatVersion  = 1
	blockSize      = 64 << 10
	checksumSize   = 4
	refSize        = len(model.BlobID{}) + 4 + 4
	indexEntrySize = refSize + checksumSize
)

var (
	// erasedID replaces the ID in the index entry of an erased blob.
	erasedID model.BlobID

	castagnoliTable     = crc32.MakeTable(crc32.Castagnoli)
	errChecksumMismatch = errors.New("a cached blob does not match its checksum")
)

func countBlocks(byteCount uint32) uint32 { return (byteCount + blockSize - 1) / blockSize }

// computeRecordLength returns the size of a blob's bytes and of the checksums that follow them.
func computeRecordLength(ref model.BlobRef) uint32 {
	return ref.Size + checksumSize*countBlocks(ref.Size)
}

func appendRef(content []byte, ref model.BlobRef) []byte {
	content = binary.LittleEndian.AppendUint32(append(content, ref.ID[:]...), ref.Size)
	return binary.LittleEndian.AppendUint32(content, ref.CRC)
}

// computeBlockChecksum depends on ref, which the disk's catalog supplies, so no other blob's block verifies.
func computeBlockChecksum(ref model.BlobRef, blockIndex uint32, block []byte) uint32 {
	seed := model.ComputeCRC(binary.LittleEndian.AppendUint32(appendRef(make([]byte, 0, refSize+4), ref), blockIndex))
	return crc32.Update(seed, castagnoliTable, block)
}

// encodeChecksums returns the checksums of blocks, which begins with the block firstIndex of the blob.
func encodeChecksums(ref model.BlobRef, firstIndex uint32, blocks []byte) []byte {
	var checksums []byte
	for offset := 0; offset < len(blocks); offset += blockSize {
		block := blocks[offset:min(offset+blockSize, len(blocks))]
		checksums = binary.LittleEndian.AppendUint32(checksums,
			computeBlockChecksum(ref, firstIndex+uint32(offset/blockSize), block))
	}
	return checksums
}

// readRange returns verified bytes of the blob whose record begins at recordOffset.
func readRange(
	file io.ReaderAt, recordOffset uint32, ref model.BlobRef, offset, length uint32,
) (*buffer.Buffer, error) {
	firstIndex, endIndex := offset/blockSize, countBlocks(offset+length)
	blocks := buffer.Get(int(min(endIndex*blockSize, ref.Size) - firstIndex*blockSize))
	checksums := make([]byte, (endIndex-firstIndex)*checksumSize)
	_, err := file.ReadAt(blocks.Bytes, int64(recordOffset+firstIndex*blockSize))
	if err == nil {
		_, err = file.ReadAt(checksums, int64(recordOffset+ref.Size+firstIndex*checksumSize))
	}
	if err == nil && string(checksums) != string(encodeChecksums(ref, firstIndex, blocks.Bytes)) {
		err = errChecksumMismatch
	}
	if err != nil {
		blocks.Release()
		return nil, err
	}
	blocks.Bytes = blocks.Bytes[offset%blockSize:][:length]
	return blocks, nil
}

// encodeIndexEntry returns an entry that is valid only for the given disk and this format.
func encodeIndexEntry(disk model.DiskID, ref model.BlobRef) []byte {
	prefix := binary.LittleEndian.AppendUint64([]byte{formatVersion}, uint64(disk))
	return binary.LittleEndian.AppendUint32(appendRef(nil, ref), model.ComputeCRC(appendRef(prefix, ref)))
}

// decodeIndex returns the blobs before the first entry that is invalid or lies beyond dataBytes.
func decodeIndex(disk model.DiskID, content []byte, dataBytes int64) []model.BlobRef {
	var refs []model.BlobRef
	for ; len(content) >= indexEntrySize; content = content[indexEntrySize:] {
		ref := model.BlobRef{
			ID:   model.BlobID(content),
			Size: binary.LittleEndian.Uint32(content[refSize-8:]), CRC: binary.LittleEndian.Uint32(content[refSize-4:]),
		}
		dataBytes -= int64(computeRecordLength(ref))
		if dataBytes < 0 || ref.Size == 0 || ref.Size > model.MaxBlobSize ||
			string(encodeIndexEntry(disk, ref)) != string(content[:indexEntrySize]) {
			break
		}
		refs = append(refs, ref)
	}
	return refs
}
