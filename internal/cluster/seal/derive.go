package seal

import "crypto/sha256"

const blobKeyInfo = "photostore blob key 1"

// deriveBlobKey is HKDF-SHA-256 (RFC 5869) for one block of output. It runs on every PUT and
// uncached GET, where the 16 allocations of crypto/hkdf cost more than the encryption of a small
// object. A test compares the two.
func deriveBlobKey(secret *[32]byte, salt *[16]byte) [keySize]byte {
	pseudorandomKey := computeHMAC(salt[:], secret[:])
	return computeHMAC(pseudorandomKey[:], []byte(blobKeyInfo+"\x01"))
}

// computeHMAC is HMAC-SHA-256 (RFC 2104) for a key of at most 64 bytes and a message of at most 32.
func computeHMAC(key, message []byte) [sha256.Size]byte {
	hashWithPad := func(pad byte, data []byte) [sha256.Size]byte {
		var input [sha256.BlockSize + sha256.Size]byte
		copy(input[:], key)
		for index := range sha256.BlockSize {
			input[index] ^= pad
		}
		return sha256.Sum256(append(input[:sha256.BlockSize], data...))
	}
	inner := hashWithPad(0x36, message)
	return hashWithPad(0x5c, inner[:])
}
