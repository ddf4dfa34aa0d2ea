package model

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"math"
)

// IDKey makes the version and upload IDs that clients see unguessable. The zero value, which a cluster
// has until it reaches Format2, hides nothing. Otherwise it never changes within a lineage.
type IDKey struct {
	Secret [16]byte `cbor:"1,keyasint"`
	// LastPlainID is the last ID that was assigned before the key. Clients may have stored those IDs,
	// so they keep their plain form.
	LastPlainID uint64 `cbor:"2,keyasint,omitempty"`
}

// IsZero reports whether the cluster has no key.
func (k IDKey) IsZero() bool { return k == IDKey{} }

// IsPlain reports whether clients see id as a number, from which they can guess others.
func (k IDKey) IsPlain(id uint64) bool { return k.IsZero() || id <= k.LastPlainID }

// UnassignedID is a well-formed version or upload ID that names nothing.
const UnassignedID = math.MaxUint64 - 1

// The lengths of the two forms of an ID.
const (
	PlainIDLength     = 16
	EncryptedIDLength = 2 * aes.BlockSize
)

// IDCodec converts between the index's IDs, which count up, and the text that clients see.
//
// The plain form is the ID in hexadecimal. The encrypted form is one AES block of the ID and 8 zero
// bytes. AES is a pseudorandom permutation, so a guess names a given ID with probability 2^-128.
type IDCodec struct {
	key   IDKey
	block cipher.Block
}

// NewIDCodec returns the codec of a cluster that has key.
func NewIDCodec(key IDKey) *IDCodec {
	block, _ := aes.NewCipher(key.Secret[:]) // It fails only for another key size.
	return &IDCodec{key: key, block: block}
}

// FormatID returns the one text that names id.
func (c *IDCodec) FormatID(id uint64) string {
	var data [aes.BlockSize]byte
	binary.BigEndian.PutUint64(data[:], id)
	if c.key.IsPlain(id) {
		return hex.EncodeToString(data[:8])
	}
	c.block.Encrypt(data[:], data[:])
	return hex.EncodeToString(data[:])
}

// ParseID is the inverse of FormatID. It returns zero for malformed text, and UnassignedID for text
// of the right form that FormatID never returns.
func (c *IDCodec) ParseID(text string) uint64 {
	data, err := hex.DecodeString(text)
	isPlain := len(text) == PlainIDLength
	if err != nil || (!isPlain && len(text) != EncryptedIDLength) {
		return 0
	}
	if !isPlain {
		c.block.Decrypt(data, data)
		if binary.BigEndian.Uint64(data[8:]) != 0 {
			return UnassignedID
		}
	}
	id := binary.BigEndian.Uint64(data)
	if isPlain != c.key.IsPlain(id) {
		return UnassignedID
	}
	return id
}
