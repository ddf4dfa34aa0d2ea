#include "go_asm.h"
#include "textflag.h"

DATA ·byteReversal+0(SB)/8, $0x08090a0b0c0d0e0f
DATA ·byteReversal+8(SB)/8, $0x0001020304050607
GLOBL ·byteReversal(SB), RODATA|NOPTR, $16

// The low half is polynomialHigh.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
DATA polynomial<>+8(SB)/8, $0
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// A product is low + middle * x^64 + high * x^128 in each 128-bit lane. By Karatsuba's method, middle is
// (a.low + a.high) * (b.low + b.high) + low + high, so a product takes three multiplications.

// FOLD_HALVES puts the sum of the two halves of each lane into both halves.
#define FOLD_HALVES(source, folded) \
	VPSHUFD $0x4e, source, folded \
	VPXOR   source, folded, folded

// REDUCE_HALF is one step of a Montgomery reduction. It adds the multiple of the polynomial that clears the
// first 64 bits of lower, and carries the rest into upper, whose weight is x^64 times as high.
#define REDUCE_HALF(lower, upper) \
	VPCLMULQDQ $0x00, Y9, lower, Y5 \
	VPSHUFD    $0x4e, lower, lower  \
	VPXOR      lower, upper, upper  \
	VPXOR      Y5, upper, upper

// REDUCE completes the product in Y2, Y3 and Y4, and leaves its remainder in Y4. Y9 holds the polynomial.
#define REDUCE \
	VPXOR Y2, Y3, Y3    \
	VPXOR Y4, Y3, Y3    \
	REDUCE_HALF(Y2, Y3) \
	REDUCE_HALF(Y3, Y4)

// MULTIPLY multiplies Y1 by factor.
#define MULTIPLY(factor, foldedFactor, low, middle, high) \
	VPCLMULQDQ $0x00, factor, Y1, low  \
	VPCLMULQDQ $0x11, factor, Y1, high \
	FOLD_HALVES(Y1, Y8)                \
	VPCLMULQDQ $0x00, foldedFactor, Y8, middle

// LOAD_BLOCKS reads the two blocks at offset into Y1.
#define LOAD_BLOCKS(offset) \
	VMOVDQU offset(SI), Y1 \
	VPSHUFB Y10, Y1, Y1

// ACCUMULATE adds the product of Y1 and the two powers at offset to Y2, Y3 and Y4.
#define ACCUMULATE(offset) \
	MULTIPLY(offset(BX), offset(DX), Y5, Y6, Y7) \
	VPXOR Y5, Y2, Y2                             \
	VPXOR Y6, Y3, Y3                             \
	VPXOR Y7, Y4, Y4

#define ADD_BLOCKS(offset) \
	LOAD_BLOCKS(offset) \
	ACCUMULATE(offset)

// func multiplyElement(product, factor *element)
TEXT ·multiplyElement(SB), NOSPLIT, $0-16
	MOVQ    product+0(FP), AX
	MOVQ    factor+8(FP), BX
	VMOVDQU (AX), X1
	VMOVDQU (BX), X6
	VMOVDQU polynomial<>(SB), X9
	FOLD_HALVES(Y6, Y7)
	MULTIPLY(Y6, Y7, Y2, Y3, Y4)
	REDUCE
	VMOVDQU X4, (AX)
	VZEROUPPER
	RET

// func hashGroups(sum *element, powers *keyPowers, data []byte)
TEXT ·hashGroups(SB), NOSPLIT, $0-40
	MOVQ           sum+0(FP), AX
	MOVQ           powers+8(FP), BX
	LEAQ           keyPowers_folded(BX), DX
	MOVQ           data_base+16(FP), SI
	MOVQ           data_len+24(FP), CX
	VMOVDQU        (AX), X0
	VBROADCASTI128 polynomial<>(SB), Y9
	VBROADCASTI128 ·byteReversal(SB), Y10

nextGroup:
	// The first blocks come last, because only they depend on the sum in Y0, whose upper lane is zero.
	LOAD_BLOCKS(224)
	MULTIPLY(224(BX), 224(DX), Y2, Y3, Y4)
	ADD_BLOCKS(192)
	ADD_BLOCKS(160)
	ADD_BLOCKS(128)
	ADD_BLOCKS(96)
	ADD_BLOCKS(64)
	ADD_BLOCKS(32)
	LOAD_BLOCKS(0)
	VPXOR Y0, Y1, Y1
	ACCUMULATE(0)
	REDUCE
	VEXTRACTI128 $1, Y4, X0
	VPXOR        X4, X0, X0

	ADDQ $const_groupBytes, SI
	SUBQ $const_groupBytes, CX
	JA   nextGroup

	VMOVDQU X0, (AX)
	VZEROUPPER
	RET
