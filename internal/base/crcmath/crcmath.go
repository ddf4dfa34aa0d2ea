// Package crcmath computes the CRC of a concatenation from the CRCs of its parts:
// crc(A+B) = crc(A) * x^(8*len(B)) + crc(B), in polynomials over GF(2) modulo the generator.
package crcmath

// Field is polynomial arithmetic in the reflected bit order: the highest bit, One, is x^0.
type Field struct {
	Polynomial, One uint64
}

// Multiply returns the product of left and right.
func (f Field) Multiply(left, right uint64) (product uint64) {
	for term := f.One; term != 0; term >>= 1 {
		if left&term != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*f.Polynomial
	}
	return product
}

// RaiseX returns x^exponent.
func (f Field) RaiseX(exponent int64) uint64 {
	result := f.One
	for power := f.One >> 1; exponent > 0; exponent >>= 1 {
		if exponent&1 != 0 {
			result = f.Multiply(result, power)
		}
		power = f.Multiply(power, power)
	}
	return result
}
