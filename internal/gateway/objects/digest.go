package objects

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"hash"
	"hash/crc32"

	"github.com/minio/crc64nvme"

	"photostore/internal/base/md5lanes"
	"photostore/internal/cluster/model"
)

// minBackgroundSize is the smallest payload whose MD5 is computed in the background. For a smaller one, waking
// a goroutine would cost more than it overlaps.
const minBackgroundSize = 128 << 10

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

// digester hashes a payload once. MD5 is the slowest step of an upload, so it runs in the background while later
// bytes arrive and earlier ones are sealed.
type digester struct {
	algorithm model.ChecksumAlgorithm
	checksum  hash.Hash
	size      int64
	// Exactly one of these is set. knownMD5 is the result.
	knownMD5      *[md5.Size]byte
	inlineMD5     hash.Hash
	backgroundMD5 *md5lanes.Stream
}

// newDigester returns the digester of payload, which has at most sizeLimit bytes.
func newDigester(hasher *md5lanes.Hasher, payload *Payload, sizeLimit int64) *digester {
	d := &digester{algorithm: payload.ChecksumAlgorithm, checksum: NewChecksumHash(payload.ChecksumAlgorithm)}
	switch {
	case payload.KnownMD5 != nil:
		d.knownMD5 = payload.KnownMD5
	case sizeLimit < minBackgroundSize:
		d.inlineMD5 = md5.New()
	default:
		d.backgroundMD5 = hasher.NewStream()
	}
	return d
}

// addBytes hashes data. If backgroundMD5 is set, data must not change until that stream has hashed it.
func (d *digester) addBytes(data []byte) {
	d.size += int64(len(data))
	if d.backgroundMD5 != nil {
		d.backgroundMD5.AddSlice(data)
	} else if d.inlineMD5 != nil {
		d.inlineMD5.Write(data)
	}
	if d.checksum != nil {
		d.checksum.Write(data)
	}
}

func (d *digester) computeHashes() PayloadHashes {
	hashes := PayloadHashes{Size: d.size}
	switch {
	case d.backgroundMD5 != nil:
		hashes.MD5 = d.backgroundMD5.ComputeSum()
	case d.inlineMD5 != nil:
		hashes.MD5 = [md5.Size]byte(d.inlineMD5.Sum(nil))
	default:
		hashes.MD5 = *d.knownMD5
	}
	if d.checksum != nil {
		hashes.Checksum = model.Checksum{Algorithm: d.algorithm, Value: d.checksum.Sum(nil)}
	}
	return hashes
}
