package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

const (
	wrappingKeyInfo = "photostore wrapping key 1"
	wrapperIDInfo   = "photostore wrapping key ID 1"
	// wrappedKeyVersion is the first byte of a wrapped key, and its associated data.
	wrappedKeyVersion = 1
)

// WrapperID is a fingerprint of one cluster secret.
type WrapperID uint64

// Wrapper encrypts data keys under one cluster secret. It is safe for concurrent use.
type Wrapper struct {
	ID   WrapperID
	aead cipher.AEAD
}

// NewWrappers returns a wrapper for each cluster secret, in their order.
func NewWrappers(secrets []string) []Wrapper {
	var wrappers []Wrapper
	for _, secret := range secrets {
		id := requireSuccess(hkdf.Key(sha256.New, []byte(secret), nil, wrapperIDInfo, 8))
		key := requireSuccess(hkdf.Key(sha256.New, []byte(secret), nil, wrappingKeyInfo, keySize))
		aead := requireSuccess(cipher.NewGCMWithRandomNonce(requireSuccess(aes.NewCipher(key))))
		wrappers = append(wrappers, Wrapper{ID: WrapperID(binary.BigEndian.Uint64(id)), aead: aead})
	}
	return wrappers
}

// WrapKey returns key in the form that a data disk stores.
func (w Wrapper) WrapKey(key model.DataKey) []byte {
	return w.aead.Seal([]byte{wrappedKeyVersion}, nil, codec.Marshal(key), []byte{wrappedKeyVersion})
}

// UnwrapKey verifies and decodes the output of WrapKey.
func (w Wrapper) UnwrapKey(wrapped []byte) (key model.DataKey, err error) {
	if len(wrapped) == 0 || wrapped[0] != wrappedKeyVersion {
		return key, fmt.Errorf("the wrapped data key does not have version %d", wrappedKeyVersion)
	}
	encoded, err := w.aead.Open(nil, nil, wrapped[1:], wrapped[:1])
	if err != nil {
		return key, fmt.Errorf("unwrap a data key: %w", err)
	}
	err = codec.Unmarshal(encoded, &key)
	return key, err
}
