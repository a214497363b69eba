#include "textflag.h"

// func squeeze(words []uint64, data *byte, stride int, mask, shift uint64)
TEXT ·squeeze(SB), NOSPLIT, $0-56
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), R8
	MOVQ data+24(FP), SI
	MOVQ stride+32(FP), R9
	MOVQ mask+40(FP), R10
	MOVQ shift+48(FP), R11

next:
	MOVQ   (SI), AX
	BSWAPQ AX
	PEXTQ  R10, AX, AX
	SHLXQ  R11, (DI), BX
	ORQ    AX, BX
	MOVQ   BX, (DI)
	ADDQ   R9, SI
	ADDQ   $8, DI
	DECQ   R8
	JNZ    next
	RET
