// Package vectorgcm is AES-256-GCM (NIST SP 800-38D) with the 256-bit instructions VAES and VPCLMULQDQ. The GCM of
// crypto/cipher processes 128 bits at a time, at under half the speed (journal/large-writes.md).
//
// The output equals that of crypto/cipher, which New returns on other processors. No branch or address depends on a
// key or on the data.
package vectorgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
)

const (
	// KeySize selects AES-256.
	KeySize   = 32
	nonceSize = 12
	tagSize   = 16
	// minVectorBytes is the input size from which this implementation repays its setup.
	minVectorBytes = 16 << 10
	// The assembly functions process whole groups, and at most maxCallBytes: the runtime cannot preempt them.
	groupBlockCount = 16
	groupBytes      = groupBlockCount * aes.BlockSize
	maxCallBytes    = 256 << 10
	// tagCounter encrypts the tag, and the key stream of the plaintext starts at firstDataCounter.
	tagCounter, firstDataCounter = 1, 2
	// maxPlaintextBytes keeps the 32-bit counter from overflowing.
	maxPlaintextBytes = (1<<32 - 2) * aes.BlockSize
)

var errAuthentication = errors.New("vectorgcm: message authentication failed")

// New returns AES-256-GCM with nonces of 12 bytes and tags of 16. totalBytes is the expected size of all inputs
// together, and affects only the speed. An output must start where its input starts, or not overlap it.
func New(key *[KeySize]byte, totalBytes int) cipher.AEAD {
	if !isSupported || totalBytes < minVectorBytes {
		return newStandardGCM(key)
	}
	g := &gcm{}
	expandKey(&g.keys, key)
	var hashKey [aes.BlockSize]byte
	g.keys.applyKeyStream(hashKey[:], hashKey[:], counterBlock{})
	g.powers = computeKeyPowers(hashKey[:])
	return g
}

func newStandardGCM(key *[KeySize]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // It fails only for another key size.
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Errorf("create a cipher: %w", err))
	}
	return aead
}

type gcm struct {
	keys   roundKeys
	powers keyPowers
}

func (*gcm) NonceSize() int { return nonceSize }
func (*gcm) Overhead() int  { return tagSize }

func (g *gcm) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	if uint64(len(plaintext)) > maxPlaintextBytes {
		panic(fmt.Sprintf("vectorgcm: the plaintext has %d bytes, more than GCM allows", len(plaintext)))
	}
	sealed, output := extendSlice(destination, len(plaintext)+tagSize)
	ciphertext := output[:len(plaintext)]
	g.keys.applyKeyStream(ciphertext, plaintext, buildCounterBlock(nonce, firstDataCounter))
	tag := g.computeTag(nonce, ciphertext, additionalData)
	copy(output[len(ciphertext):], tag[:])
	return sealed
}

// Open decrypts nothing unless the tag has verified.
func (g *gcm) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	size := len(sealed) - tagSize
	if size < 0 || uint64(size) > maxPlaintextBytes {
		return nil, errAuthentication
	}
	tag := g.computeTag(nonce, sealed[:size], additionalData)
	if subtle.ConstantTimeCompare(tag[:], sealed[size:]) != 1 {
		return nil, errAuthentication
	}
	opened, plaintext := extendSlice(destination, size)
	g.keys.applyKeyStream(plaintext, sealed[:size], buildCounterBlock(nonce, firstDataCounter))
	return opened, nil
}

// extendSlice returns data with count more bytes, and those bytes.
func extendSlice(data []byte, count int) (extended, added []byte) {
	extended = slices.Grow(data, count)[:len(data)+count]
	return extended, extended[len(data):]
}

// computeCallSize returns how many of remainingBytes the next call of an assembly function takes.
func computeCallSize(remainingBytes int) int {
	return min(remainingBytes-remainingBytes%groupBytes, maxCallBytes)
}

func (g *gcm) computeTag(nonce, ciphertext, additionalData []byte) [tagSize]byte {
	tag := g.powers.computeHash(additionalData, ciphertext)
	g.keys.applyKeyStream(tag[:], tag[:], buildCounterBlock(nonce, tagCounter))
	return tag
}
