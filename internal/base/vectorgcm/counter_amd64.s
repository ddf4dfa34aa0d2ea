#include "textflag.h"

// The counters are kept with their bytes reversed, so that the first 32 bits of a lane are a number.
DATA laneOffsets<>+0(SB)/4, $0
DATA laneOffsets<>+16(SB)/4, $1
DATA laneOffsets<>+32(SB)/4, $2
DATA laneOffsets<>+48(SB)/4, $3
GLOBL laneOffsets<>(SB), RODATA|NOPTR, $64

DATA laneCount<>+0(SB)/4, $4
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

// TAKE_COUNTERS puts the next four counter blocks into state.
#define TAKE_COUNTERS(state) \
	VPSHUFB Z7, Z5, state \
	VPADDD  Z6, Z5, Z5

// ROUND applies operation with the round key at index to the 16 blocks in Z0 to Z3.
#define ROUND(operation, index) \
	VBROADCASTI32X4 (16*index)(AX), Z4 \
	operation       Z4, Z0, Z0         \
	operation       Z4, Z1, Z1         \
	operation       Z4, Z2, Z2         \
	operation       Z4, Z3, Z3

#define STORE_BLOCKS(offset, keyStream) \
	VPXORQ    offset(SI), keyStream, keyStream \
	VMOVDQU64 keyStream, offset(DI)

// func encryptGroups(keys *roundKeys, counter *counterBlock, destination, source []byte)
TEXT ·encryptGroups(SB), NOSPLIT, $0-64
	MOVQ            keys+0(FP), AX
	MOVQ            counter+8(FP), BX
	MOVQ            destination_base+16(FP), DI
	MOVQ            source_base+40(FP), SI
	MOVQ            source_len+48(FP), CX
	VBROADCASTI32X4 ·byteReversal(SB), Z7
	VBROADCASTI32X4 laneCount<>(SB), Z6
	VBROADCASTI32X4 (BX), Z5
	VPSHUFB         Z7, Z5, Z5
	VPADDD          laneOffsets<>(SB), Z5, Z5

nextGroup:
	TAKE_COUNTERS(Z0)
	TAKE_COUNTERS(Z1)
	TAKE_COUNTERS(Z2)
	TAKE_COUNTERS(Z3)
	ROUND(VPXORQ, 0)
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
	STORE_BLOCKS(0, Z0)
	STORE_BLOCKS(64, Z1)
	STORE_BLOCKS(128, Z2)
	STORE_BLOCKS(192, Z3)
	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	JA   nextGroup

	VPSHUFB X7, X5, X5
	VMOVDQU X5, (BX)
	VZEROUPPER
	RET
