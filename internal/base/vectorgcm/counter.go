package vectorgcm

import (
	"crypto/aes"
	"encoding/binary"
	"fmt"
)

// roundKeys is the key schedule of AES-256 (FIPS 197), which has 14 rounds.
type roundKeys [15][aes.BlockSize]byte

// counterBlock is a nonce and a big-endian counter.
type counterBlock [aes.BlockSize]byte

func buildCounterBlock(nonce []byte, counter uint32) (block counterBlock) {
	if len(nonce) != nonceSize {
		panic(fmt.Sprintf("vectorgcm: the nonce has %d bytes, expected %d", len(nonce), nonceSize))
	}
	copy(block[:], nonce)
	binary.BigEndian.PutUint32(block[nonceSize:], counter)
	return block
}

// applyKeyStream encrypts or decrypts source in counter mode. destination is source or does not overlap it.
func (k *roundKeys) applyKeyStream(destination, source []byte, counter counterBlock) {
	for len(source) >= groupBytes {
		size := computeCallSize(len(source))
		encryptGroups(k, &counter, destination[:size], source[:size])
		destination, source = destination[size:], source[size:]
	}
	if len(source) > 0 {
		var group [groupBytes]byte
		copy(group[:], source)
		encryptGroups(k, &counter, group[:], group[:])
		copy(destination[:len(source)], group[:])
	}
}
