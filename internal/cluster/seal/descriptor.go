package seal

import (
	"encoding/binary"
	"fmt"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// An encoded descriptor is its version, the blob's data key ID and salt, and the sealed Descriptor.
const (
	descriptorVersion    = 1
	descriptorHeaderSize = 1 + 4 + len(model.Seal{}.Salt)
)

// Descriptor is stored with a sealed blob, and tells salvage which object the blob belongs to when
// the index does not. It is sealed too, because attributes can be as private as the photo.
//
// Releases 0.3.0 and 0.4.0 wrote further fields, whose numbers stay reserved: 9 to 18, 55, 56, 59 and 171.
type Descriptor struct {
	// WrittenAt is in microseconds since the Unix epoch, by the gateway's clock.
	WrittenAt int64         `cbor:"1,keyasint"`
	Lineage   model.Lineage `cbor:"2,keyasint,omitempty"`
	// Transfer is drawn at random for each request that writes blobs, which Index counts from zero.
	Transfer uint64 `cbor:"3,keyasint"`
	Index    int    `cbor:"4,keyasint,omitempty"`
	// Summary is set in a request's last blob, which is written only after the body has been verified, unless
	// OmitsMD5 is set. It describes the object or part, and has no key, version or blobs.
	Summary *model.Object `cbor:"5,keyasint,omitempty"`
	// OmitsMD5 marks a part whose last blob was written before its digests were known or verified, from format 6 on.
	// Salvage computes that MD5, and the entity tag of the upload's completion verifies it.
	OmitsMD5 bool `cbor:"1300,keyasint,omitempty"`
	// Upload is zero unless the blob belongs to a multipart upload.
	Upload model.UploadID `cbor:"6,keyasint,omitempty"`
	// PartNumber is zero in the blob that records an upload's completion. That blob has no content.
	// Bit n of its CompletedParts, a big-endian integer, is set if the object contains part n.
	PartNumber     int    `cbor:"7,keyasint,omitempty"`
	CompletedParts []byte `cbor:"8,keyasint,omitempty"`
	// ResealedVersion is zero unless the blob re-encrypts that version, which has the time FirstWrittenAt.
	// ReplacedBlob was the version's first blob, and is zero before release 0.5.0.
	ResealedVersion model.VersionID `cbor:"57,keyasint,omitempty"`
	FirstWrittenAt  int64           `cbor:"58,keyasint,omitempty"`
	ReplacedBlob    model.BlobID    `cbor:"740,keyasint,omitzero"`
	// IsCopyRecord marks the only blob of a copy that shares the blobs of its source, from format 6 on. Its content is
	// a model.Object with the Size, Blobs and Seals of the copy.
	IsCopyRecord bool `cbor:"2470,keyasint,omitempty"`
}

// SealDescriptor returns the bytes to store with the blob, under the given bucket name and key.
func (c *Cipher) SealDescriptor(descriptor *Descriptor, bucket, key string) []byte {
	body := codec.Marshal(descriptor)
	encoded := append(make([]byte, 0, descriptorHeaderSize+len(body)+model.SealTagSize), descriptorVersion)
	encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(c.seal.Key)), c.seal.Salt[:]...)
	return c.aead.Seal(encoded, c.buildNonce(0, kindDescriptor), body, joinNames(bucket, key))
}

// OpenDescriptor verifies and decodes the output of SealDescriptor.
func (c *Cipher) OpenDescriptor(encoded []byte, bucket, key string) (*Descriptor, error) {
	if _, err := ParseSeal(encoded); err != nil {
		return nil, err
	}
	body, err := c.aead.Open(nil, c.buildNonce(0, kindDescriptor),
		encoded[descriptorHeaderSize:], joinNames(bucket, key))
	if err != nil {
		return nil, model.Errorf(model.CodeBlobCorrupt,
			"the descriptor fails authentication under data key %s", c.seal.Key)
	}
	descriptor := &Descriptor{}
	return descriptor, codec.Unmarshal(body, descriptor)
}

// ParseSeal returns the seal of the blob that has the encoded descriptor. It needs no key.
func ParseSeal(encoded []byte) (model.Seal, error) {
	if len(encoded) < descriptorHeaderSize {
		return model.Seal{}, fmt.Errorf("the descriptor has %d bytes, expected at least %d",
			len(encoded), descriptorHeaderSize)
	}
	if encoded[0] != descriptorVersion {
		return model.Seal{}, fmt.Errorf("the descriptor has version %d, expected %d", encoded[0], descriptorVersion)
	}
	return model.Seal{Key: model.DataKeyID(binary.LittleEndian.Uint32(encoded[1:])), Salt: [16]byte(encoded[5:])}, nil
}

// joinNames is unambiguous, because a bucket name has no slash.
func joinNames(bucket, key string) []byte {
	return append(append(append(make([]byte, 0, len(bucket)+1+len(key)), bucket...), '/'), key...)
}
