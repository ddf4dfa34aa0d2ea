package vectorgcm

import (
	"crypto/fips140"

	"github.com/klauspost/cpuid/v2"
)

var isSupported = cpuid.CPU.Supports(cpuid.AVX2, cpuid.AESNI, cpuid.VAES, cpuid.VPCLMULQDQ) && !fips140.Enabled()

// multiplyElement replaces product by product * factor * x^-128.
//
//go:noescape
func multiplyElement(product, factor *element)

// hashGroups adds data to sum. The length of data is a positive multiple of groupBytes.
//
//go:noescape
func hashGroups(sum *element, powers *keyPowers, data []byte)

//go:noescape
func expandKey(keys *roundKeys, key *[KeySize]byte)

// encryptGroups writes the XOR of source and the key stream to destination, and advances counter. Both have
// the same length, a positive multiple of groupBytes.
//
//go:noescape
func encryptGroups(keys *roundKeys, counter *counterBlock, destination, source []byte)
