#include "textflag.h"

#define ABSORB(from) \
	MOVOU 0(from), X8; AESENC X8, X0; \
	MOVOU 16(from), X8; AESENC X8, X1; \
	MOVOU 32(from), X8; AESENC X8, X2; \
	MOVOU 48(from), X8; AESENC X8, X3; \
	MOVOU 64(from), X8; AESENC X8, X4; \
	MOVOU 80(from), X8; AESENC X8, X5; \
	MOVOU 96(from), X8; AESENC X8, X6; \
	MOVOU 112(from), X8; AESENC X8, X7

#define FOLD(into, lane) AESENC X8, into; AESENC lane, into

// func withAES(stripes []byte, last *[128]byte) uint64
TEXT ·withAES(SB), NOSPLIT, $0-40
	MOVQ stripes_base+0(FP), SI
	MOVQ stripes_len+8(FP), CX
	MOVQ last+24(FP), DI
	ADDQ SI, CX
	PXOR X0, X0
	PXOR X1, X1
	PXOR X2, X2
	PXOR X3, X3
	PXOR X4, X4
	PXOR X5, X5
	PXOR X6, X6
	PXOR X7, X7
	JMP  test

	PCALIGN $64
stripe:
	ABSORB(SI)
	ADDQ $128, SI

test:
	CMPQ SI, CX
	JB   stripe
	ABSORB(DI)

	PXOR X8, X8
	FOLD(X0, X1)
	FOLD(X2, X3)
	FOLD(X4, X5)
	FOLD(X6, X7)
	FOLD(X0, X2)
	FOLD(X4, X6)
	FOLD(X0, X4)
	FOLD(X0, X8)
	AESENC X8, X0
	MOVQ X0, ret+32(FP)
	RET
