package vectorgcm

// GHASH is computed as POLYVAL, whose bit order is that of the processor (RFC 8452, appendix A): the bytes of
// each block and of the result are reversed, and the key is multiplied by x.
//
// Horner's rule, sum = (sum + block) * H, has each product wait for the previous one. For a group of 16 blocks
// it expands to (sum + block 0) * H^16 + block 1 * H^15 + ... + block 15 * H. Those products are independent,
// two fit into one register, and they share one reduction.

import (
	"crypto/aes"
	"encoding/binary"
)

// polynomialHigh holds the terms x^127, x^126 and x^121 of POLYVAL's polynomial. The others are x^128 and 1.
const polynomialHigh = 0xc2 << 56

// element is a member of GF(2^128). Bit i of low is the coefficient of x^i.
type element struct{ low, high uint64 }

type keyPowers struct {
	// values holds H^16 down to H. It is the first field.
	values [groupBlockCount]element
	// folded holds the sum of each value's halves, in low.
	folded [groupBlockCount]element
}

func decodeElement(block []byte) element {
	return element{high: binary.BigEndian.Uint64(block), low: binary.BigEndian.Uint64(block[8:])}
}

func computeKeyPowers(hashKey []byte) (powers keyPowers) {
	key := decodeElement(hashKey)
	carry := key.high >> 63
	key = element{low: key.low<<1 ^ carry, high: (key.high<<1 | key.low>>63) ^ (-carry & polynomialHigh)}
	power := key
	for index := groupBlockCount - 1; index >= 0; index-- {
		powers.values[index], powers.folded[index] = power, element{low: power.low ^ power.high}
		multiplyElement(&power, &key)
	}
	return powers
}

// computeHash returns the GHASH of both inputs, each padded with zeros, and of their lengths in bits.
func (p *keyPowers) computeHash(additionalData, ciphertext []byte) (result [aes.BlockSize]byte) {
	var sum element
	p.hashPaddedBytes(&sum, additionalData)
	p.hashPaddedBytes(&sum, ciphertext)
	p.hashBlock(&sum, element{high: 8 * uint64(len(additionalData)), low: 8 * uint64(len(ciphertext))})
	binary.BigEndian.PutUint64(result[:], sum.high)
	binary.BigEndian.PutUint64(result[8:], sum.low)
	return result
}

func (p *keyPowers) hashPaddedBytes(sum *element, data []byte) {
	for len(data) >= groupBytes {
		size := computeCallSize(len(data))
		hashGroups(sum, p, data[:size])
		data = data[size:]
	}
	for len(data) > 0 {
		var block [aes.BlockSize]byte
		data = data[copy(block[:], data):]
		p.hashBlock(sum, decodeElement(block[:]))
	}
}

func (p *keyPowers) hashBlock(sum *element, block element) {
	*sum = element{low: sum.low ^ block.low, high: sum.high ^ block.high}
	multiplyElement(sum, &p.values[groupBlockCount-1])
}
