#include "textflag.h"

DATA ·byteReversal+0(SB)/8, $0x08090a0b0c0d0e0f
DATA ·byteReversal+8(SB)/8, $0x0001020304050607
GLOBL ·byteReversal(SB), RODATA|NOPTR, $16

// The low half is polynomialHigh.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
DATA polynomial<>+8(SB)/8, $0
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// XOR3 is the truth table of a ^ b ^ c for VPTERNLOGQ.
#define XOR3 $0x96

// MULTIPLY computes a * b = low + middle * x^64 + high * x^128 in each 128-bit lane.
#define MULTIPLY(a, b, low, middle, high, scratch) \
	VPCLMULQDQ $0x00, a, b, low     \
	VPCLMULQDQ $0x01, a, b, middle  \
	VPCLMULQDQ $0x10, a, b, scratch \
	VPCLMULQDQ $0x11, a, b, high    \
	VPXORQ     scratch, middle, middle

// REDUCE is one step of a Montgomery reduction. It adds the multiple of the polynomial that clears the
// first 64 bits of lower, and carries the rest into upper, whose weight is x^64 times as high.
#define REDUCE(polynomial, lower, upper, scratch) \
	VPCLMULQDQ $0x00, polynomial, lower, scratch \
	VPSHUFD    $0x4e, lower, lower               \
	VPTERNLOGQ XOR3, scratch, lower, upper

// LOAD_BLOCKS reads the four blocks at offset into Z1.
#define LOAD_BLOCKS(offset) \
	VMOVDQU64 offset(SI), Z1 \
	VPSHUFB   Z14, Z1, Z1

// ACCUMULATE adds Z1 * powers to the product in Z2, Z3 and Z4.
#define ACCUMULATE(powers) \
	MULTIPLY(Z1, powers, Z5, Z6, Z7, Z8) \
	VPXORQ Z5, Z2, Z2                    \
	VPXORQ Z6, Z3, Z3                    \
	VPXORQ Z7, Z4, Z4

// func multiplyElement(product, factor *element)
TEXT ·multiplyElement(SB), NOSPLIT, $0-16
	MOVQ    product+0(FP), AX
	MOVQ    factor+8(FP), BX
	VMOVDQU (AX), X0
	VMOVDQU (BX), X1
	VMOVDQU polynomial<>(SB), X9
	MULTIPLY(X0, X1, X2, X3, X4, X8)
	REDUCE(X9, X2, X3, X8)
	REDUCE(X9, X3, X4, X8)
	VMOVDQU X4, (AX)
	RET

// func hashGroups(sum *element, powers *keyPowers, data []byte)
TEXT ·hashGroups(SB), NOSPLIT, $0-40
	MOVQ            sum+0(FP), AX
	MOVQ            powers+8(FP), BX
	MOVQ            data_base+16(FP), SI
	MOVQ            data_len+24(FP), CX
	VMOVDQU         (AX), X0
	VBROADCASTI32X4 polynomial<>(SB), Z9
	VMOVDQU64       0(BX), Z10
	VMOVDQU64       64(BX), Z11
	VMOVDQU64       128(BX), Z12
	VMOVDQU64       192(BX), Z13
	VBROADCASTI32X4 ·byteReversal(SB), Z14

nextGroup:
	// The first blocks come last, because only they depend on the sum in Z0, whose other lanes are zero.
	LOAD_BLOCKS(192)
	MULTIPLY(Z1, Z13, Z2, Z3, Z4, Z8)
	LOAD_BLOCKS(128)
	ACCUMULATE(Z12)
	LOAD_BLOCKS(64)
	ACCUMULATE(Z11)
	LOAD_BLOCKS(0)
	VPXORQ Z0, Z1, Z1
	ACCUMULATE(Z10)
	REDUCE(Z9, Z2, Z3, Z8)
	REDUCE(Z9, Z3, Z4, Z8)

	// Add the four lanes.
	VEXTRACTI32X4 $1, Z4, X0
	VEXTRACTI32X4 $2, Z4, X5
	VEXTRACTI32X4 $3, Z4, X6
	VPTERNLOGQ    XOR3, X5, X6, X0
	VPXOR         X4, X0, X0

	ADDQ $256, SI
	SUBQ $256, CX
	JA   nextGroup

	VMOVDQU X0, (AX)
	VZEROUPPER
	RET
