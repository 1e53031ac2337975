#include "textflag.h"

// func HostsEstimate(bits uint32, ofRoot bool) uint32
TEXT ·HostsEstimate(SB), NOSPLIT, $0-12
	MOVSS bits+0(FP), X0
	CMPB  ofRoot+4(FP), $0
	JNE   root
	RCPSS X0, X0
	MOVSS X0, ret+8(FP)
	RET

root:
	RSQRTSS X0, X0
	MOVSS   X0, ret+8(FP)
	RET
