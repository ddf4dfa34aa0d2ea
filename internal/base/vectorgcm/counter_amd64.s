#include "go_asm.h"
#include "textflag.h"

// The counters are kept with their bytes reversed, so that the first 32 bits of a lane are a number.
DATA laneOffsets<>+0(SB)/4, $0
DATA laneOffsets<>+16(SB)/4, $1
GLOBL laneOffsets<>(SB), RODATA|NOPTR, $32

DATA laneCount<>+0(SB)/4, $2
GLOBL laneCount<>(SB), RODATA|NOPTR, $16

// DERIVE_KEY replaces key, the round key before last, by the one at index. Each word of it is the XOR of the
// words of key up to that position, and of the transformed last word of previous, which selector picks.
#define DERIVE_KEY(index, key, previous, roundConstant, selector) \
	VAESKEYGENASSIST $roundConstant, previous, X2 \
	VPSHUFD          $selector, X2, X2            \
	VPSLLDQ          $4, key, X3                  \
	VPXOR            X3, key, key                 \
	VPSLLDQ          $8, key, X3                  \
	VPXOR            X3, key, key                 \
	VPXOR            X2, key, key                 \
	VMOVDQU          key, (16*index)(AX)

// An even round key uses SubWord, RotWord and a round constant, and an odd one only SubWord.
#define DERIVE_EVEN_KEY(index, roundConstant) DERIVE_KEY(index, X0, X1, roundConstant, 0xff)
#define DERIVE_ODD_KEY(index) DERIVE_KEY(index, X1, X0, 0, 0xaa)

// func expandKey(keys *roundKeys, key *[KeySize]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    keys+0(FP), AX
	MOVQ    key+8(FP), BX
	VMOVDQU 0(BX), X0
	VMOVDQU 16(BX), X1
	VMOVDQU X0, 0(AX)
	VMOVDQU X1, 16(AX)
	DERIVE_EVEN_KEY(2, 0x01)
	DERIVE_ODD_KEY(3)
	DERIVE_EVEN_KEY(4, 0x02)
	DERIVE_ODD_KEY(5)
	DERIVE_EVEN_KEY(6, 0x04)
	DERIVE_ODD_KEY(7)
	DERIVE_EVEN_KEY(8, 0x08)
	DERIVE_ODD_KEY(9)
	DERIVE_EVEN_KEY(10, 0x10)
	DERIVE_ODD_KEY(11)
	DERIVE_EVEN_KEY(12, 0x20)
	DERIVE_ODD_KEY(13)
	DERIVE_EVEN_KEY(14, 0x40)
	RET

// TAKE_COUNTERS puts the next two counter blocks into state.
#define TAKE_COUNTERS(state) \
	VPSHUFB Y11, Y9, state \
	VPADDD  Y10, Y9, Y9

// ROUND applies operation with the round key at index to the 16 blocks in Y0 to Y7.
#define ROUND(operation, index) \
	VBROADCASTI128 (16*index)(AX), Y8 \
	operation      Y8, Y0, Y0         \
	operation      Y8, Y1, Y1         \
	operation      Y8, Y2, Y2         \
	operation      Y8, Y3, Y3         \
	operation      Y8, Y4, Y4         \
	operation      Y8, Y5, Y5         \
	operation      Y8, Y6, Y6         \
	operation      Y8, Y7, Y7

#define STORE_BLOCKS(offset, keyStream) \
	VPXOR   offset(SI), keyStream, keyStream \
	VMOVDQU keyStream, offset(DI)

// func encryptGroups(keys *roundKeys, counter *counterBlock, destination, source []byte)
TEXT ·encryptGroups(SB), NOSPLIT, $0-64
	MOVQ           keys+0(FP), AX
	MOVQ           counter+8(FP), BX
	MOVQ           destination_base+16(FP), DI
	MOVQ           source_base+40(FP), SI
	MOVQ           source_len+48(FP), CX
	VBROADCASTI128 ·byteReversal(SB), Y11
	VBROADCASTI128 laneCount<>(SB), Y10
	VBROADCASTI128 (BX), Y9
	VPSHUFB        Y11, Y9, Y9
	VPADDD         laneOffsets<>(SB), Y9, Y9

nextGroup:
	TAKE_COUNTERS(Y0)
	TAKE_COUNTERS(Y1)
	TAKE_COUNTERS(Y2)
	TAKE_COUNTERS(Y3)
	TAKE_COUNTERS(Y4)
	TAKE_COUNTERS(Y5)
	TAKE_COUNTERS(Y6)
	TAKE_COUNTERS(Y7)
	ROUND(VPXOR, 0)
	ROUND(VAESENC, 1)
	ROUND(VAESENC, 2)
	ROUND(VAESENC, 3)
	ROUND(VAESENC, 4)
	ROUND(VAESENC, 5)
	ROUND(VAESENC, 6)
	ROUND(VAESENC, 7)
	ROUND(VAESENC, 8)
	ROUND(VAESENC, 9)
	ROUND(VAESENC, 10)
	ROUND(VAESENC, 11)
	ROUND(VAESENC, 12)
	ROUND(VAESENC, 13)
	ROUND(VAESENCLAST, 14)
	STORE_BLOCKS(0, Y0)
	STORE_BLOCKS(32, Y1)
	STORE_BLOCKS(64, Y2)
	STORE_BLOCKS(96, Y3)
	STORE_BLOCKS(128, Y4)
	STORE_BLOCKS(160, Y5)
	STORE_BLOCKS(192, Y6)
	STORE_BLOCKS(224, Y7)
	ADDQ $const_groupBytes, SI
	ADDQ $const_groupBytes, DI
	SUBQ $const_groupBytes, CX
	JA   nextGroup

	VPSHUFB X11, X9, X9
	VMOVDQU X9, (BX)
	VZEROUPPER
	RET
