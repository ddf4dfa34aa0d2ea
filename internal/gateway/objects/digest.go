package objects

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"hash"
	"hash/crc32"
	"sync"

	"github.com/minio/crc64nvme"

	"photostore/internal/cluster/model"
)

// hashSliceSize is the unit in which bytes pass to the MD5 goroutine. A smaller body is hashed
// inline, because starting a goroutine would cost more than it overlaps.
const hashSliceSize = 128 << 10

// PayloadHashes describe a complete payload.
type PayloadHashes struct {
	Size int64
	MD5  [md5.Size]byte
	// Checksum has the payload's ChecksumAlgorithm.
	Checksum model.Checksum
}

// NewChecksumHash returns a hash whose Sum is the S3 checksum, or nil for model.ChecksumNone.
func NewChecksumHash(algorithm model.ChecksumAlgorithm) hash.Hash {
	switch algorithm {
	case model.ChecksumCRC32:
		return crc32.NewIEEE()
	case model.ChecksumCRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case model.ChecksumCRC64NVME:
		return crc64nvme.New()
	case model.ChecksumSHA1:
		return sha1.New()
	case model.ChecksumSHA256:
		return sha256.New()
	}
	return nil
}

// digester hashes a payload once. MD5 is the slowest step of an upload, so it runs on its own
// goroutine while later bytes arrive.
type digester struct {
	algorithm model.ChecksumAlgorithm
	// knownMD5, unless nil, is the result, and md5 stays unused.
	knownMD5      *[md5.Size]byte
	md5, checksum hash.Hash
	size          int64
	// slices is nil until the MD5 goroutine has started.
	slices chan hashSlice
	worker sync.WaitGroup
}

type hashSlice struct {
	data    []byte
	pending *sync.WaitGroup
}

func newDigester(algorithm model.ChecksumAlgorithm, knownMD5 *[md5.Size]byte) *digester {
	return &digester{algorithm: algorithm, knownMD5: knownMD5, md5: md5.New(), checksum: NewChecksumHash(algorithm)}
}

// addBytes hashes data, which must stay valid until pending.Wait returns.
func (d *digester) addBytes(data []byte, pending *sync.WaitGroup) {
	d.size += int64(len(data))
	if d.knownMD5 == nil {
		d.addToMD5(data, pending)
	}
	if d.checksum != nil {
		d.checksum.Write(data)
	}
}

func (d *digester) addToMD5(data []byte, pending *sync.WaitGroup) {
	if d.slices == nil && len(data) >= hashSliceSize {
		slices := make(chan hashSlice, model.MaxContentSize/hashSliceSize)
		d.slices = slices
		d.worker.Go(func() {
			for slice := range slices {
				d.md5.Write(slice.data)
				slice.pending.Done()
			}
		})
	}
	if d.slices == nil {
		d.md5.Write(data)
	} else {
		pending.Add(1)
		d.slices <- hashSlice{data, pending}
	}
}

// stopWorker waits until every slice has been hashed. It may be called repeatedly.
func (d *digester) stopWorker() {
	if d.slices != nil {
		close(d.slices)
		d.worker.Wait()
		d.slices = nil
	}
}

func (d *digester) computeHashes() PayloadHashes {
	d.stopWorker()
	hashes := PayloadHashes{Size: d.size, MD5: [md5.Size]byte(d.md5.Sum(nil))}
	if d.knownMD5 != nil {
		hashes.MD5 = *d.knownMD5
	}
	if d.checksum != nil {
		hashes.Checksum = model.Checksum{Algorithm: d.algorithm, Value: d.checksum.Sum(nil)}
	}
	return hashes
}
