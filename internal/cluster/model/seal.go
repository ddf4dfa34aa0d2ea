package model

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// The sizes of a sealed blob, which package seal describes.
const (
	// SealedBlockSize is the stored size of every block but the last. It equals the size of a data
	// node's checksum block, so that a range of blocks costs no further reading.
	SealedBlockSize = 64 << 10
	// SealTagSize is the size of the authentication tag that ends each block.
	SealTagSize = 16
	// BlockContentSize is the number of the client's bytes in a full block.
	BlockContentSize = SealedBlockSize - SealTagSize
)

// ComputeSealedSize returns the stored size of a sealed blob with contentSize bytes of content.
// Empty content has one block, which is only a tag.
func ComputeSealedSize(contentSize int) int {
	return contentSize + SealTagSize*max(1, (contentSize+BlockContentSize-1)/BlockContentSize)
}

// ComputeContentSize is the inverse of ComputeSealedSize.
func ComputeContentSize(sealedSize int) int {
	return sealedSize - SealTagSize*((sealedSize+SealedBlockSize-1)/SealedBlockSize)
}

// DataKeyID is a fingerprint of a data key, and never zero. A counter would give two keys the same
// ID if one was created after a backup and the other after its restore.
type DataKeyID uint32

func (id DataKeyID) String() string { return fmt.Sprintf("%08x", uint32(id)) }

// DataKey is a secret from which the keys of sealed blobs are derived. It is never changed or removed.
type DataKey struct {
	ID     DataKeyID `cbor:"1,keyasint"`
	Secret [32]byte  `cbor:"2,keyasint"`
	// Sequence and CreatedAt, in milliseconds since the Unix epoch, are assigned at the first commit.
	// The key with the highest Sequence seals new blobs.
	Sequence  uint32 `cbor:"3,keyasint,omitempty"`
	CreatedAt int64  `cbor:"4,keyasint,omitempty"`
	// AwaitsBackup keeps the key from sealing until a backup holds it, from Format4 on. Adding the key again
	// without it clears it.
	AwaitsBackup bool `cbor:"5,keyasint,omitempty"`
}

// GenerateDataKey returns a random key.
func GenerateDataKey() DataKey {
	var key DataKey
	rand.Read(key.Secret[:])
	key.ID = key.ComputeID()
	return key
}

// ComputeID returns the ID that belongs to Secret.
func (k DataKey) ComputeID() DataKeyID {
	fingerprint := sha256.Sum256(append([]byte("photostore data key ID 1"), k.Secret[:]...))
	return max(1, DataKeyID(binary.BigEndian.Uint32(fingerprint[:])))
}

// String keeps Secret out of logs and error messages.
func (k DataKey) String() string { return "data key " + k.ID.String() }

// CompareDataKeys orders keys from the oldest to the one that seals new blobs.
func CompareDataKeys(a, b DataKey) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.CreatedAt, b.CreatedAt), cmp.Compare(a.ID, b.ID))
}

// Seal identifies the key of one sealed blob. The zero Seal describes a blob that is not sealed.
type Seal struct {
	_    struct{} `cbor:",toarray"`
	Key  DataKeyID
	Salt [16]byte
}

// IsZero reports whether the blob is stored as the client sent it.
func (s Seal) IsZero() bool { return s.Key == 0 }

// GetContentSize returns the number of the client's bytes in blob, whose seal is s.
func (s Seal) GetContentSize(blob BlobRef) int {
	if s.IsZero() {
		return int(blob.Size)
	}
	return ComputeContentSize(int(blob.Size))
}

// Seals has the Seal of each blob of an object or a part, or is empty if none of them is sealed.
// A multipart upload that spans the upgrade to Format2 has blobs of both kinds.
type Seals []Seal

// GetSeal returns the Seal of the blob at index.
func (s Seals) GetSeal(index int) Seal {
	if len(s) == 0 {
		return Seal{}
	}
	return s[index]
}

// AppendSeal returns the seals of blobCount blobs, which are s, and of one more.
func (s Seals) AppendSeal(blobCount int, seal Seal) Seals {
	if len(s) == 0 && seal.IsZero() {
		return nil
	}
	return append(append(s, make(Seals, blobCount-len(s))...), seal)
}

// IsSealed reports whether all of the object's bytes are encrypted at rest.
func (o *Object) IsSealed() bool {
	return o.Size == 0 || (len(o.Seals) > 0 && !slices.ContainsFunc(o.Seals, Seal.IsZero))
}
