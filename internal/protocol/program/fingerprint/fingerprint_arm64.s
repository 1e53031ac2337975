#include "textflag.h"

// ARM adds the key before a round, and x86 after it. V31 is zero.
#define ROUND(lane, key) AESE V31.B16, lane.B16; AESMC lane.B16, lane.B16; VEOR key.B16, lane.B16, lane.B16

#define ABSORB(from) \
	VLD1.P 64(from), [V16.B16, V17.B16, V18.B16, V19.B16]; \
	VLD1.P 64(from), [V20.B16, V21.B16, V22.B16, V23.B16]; \
	ROUND(V0, V16); ROUND(V1, V17); ROUND(V2, V18); ROUND(V3, V19); \
	ROUND(V4, V20); ROUND(V5, V21); ROUND(V6, V22); ROUND(V7, V23)

#define FOLD(into, lane) ROUND(into, V31); ROUND(into, lane)

// func withAES(stripes []byte, last *[128]byte) uint64
TEXT ·withAES(SB), NOSPLIT, $0-40
	MOVD stripes_base+0(FP), R0
	MOVD stripes_len+8(FP), R1
	MOVD last+24(FP), R2
	VMOVI $0, V0.B16
	VMOVI $0, V1.B16
	VMOVI $0, V2.B16
	VMOVI $0, V3.B16
	VMOVI $0, V4.B16
	VMOVI $0, V5.B16
	VMOVI $0, V6.B16
	VMOVI $0, V7.B16
	VMOVI $0, V31.B16
	CBZ  R1, end

stripe:
	ABSORB(R0)
	SUB  $128, R1
	CBNZ R1, stripe

end:
	ABSORB(R2)
	FOLD(V0, V1)
	FOLD(V2, V3)
	FOLD(V4, V5)
	FOLD(V6, V7)
	FOLD(V0, V2)
	FOLD(V4, V6)
	FOLD(V0, V4)
	FOLD(V0, V31)
	ROUND(V0, V31)
	VMOV V0.D[0], R0
	MOVD R0, ret+32(FP)
	RET
