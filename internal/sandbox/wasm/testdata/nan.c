/* Makes NaNs, and looks at their bits in every way that WebAssembly offers. */
#include <stdint.h>
#include <string.h>
#include <wasm_simd128.h>

#include "twinstep.h"

struct state {
	/* Operands, which the test sets. */
	float a, b;
	double c, d;
	uint64_t unused;

	uint32_t singles[16];
	uint64_t doubles[10];
	float signs[2];
};

size_t twinstep_state_size(const char *input, size_t size) { return sizeof(struct state); }
int twinstep_start(void *state, const char *input, size_t size) { return TWINSTEP_OK; }

/* These keep the compiler from seeing through the instruction under test. */
#define OPAQUE __attribute__((weak))
OPAQUE uint32_t bits32(float x) { return (union { float f; uint32_t u; }){x}.u; }
OPAQUE uint64_t bits64(double x) { return (union { double f; uint64_t u; }){x}.u; }
OPAQUE void put(void *at, v128_t v) { wasm_v128_store(at, v); }
OPAQUE v128_t same(v128_t v) { return v; }

int twinstep_step(void *state, void *sums) {
	struct state *s = state;
	const float single = s->a / s->b;
	const double twice = s->c / s->d;

	*(volatile float *)&s->singles[0] = single;
	s->singles[1] = bits32(single);
	*(volatile float *)&s->singles[2] = (float)twice;
	s->singles[3] = bits32(-single);
	put(&s->singles[4], wasm_f32x4_splat(single));
	v128_t a = same(wasm_v128_load32_splat(&s->a)), b = same(wasm_v128_load32_splat(&s->b));
	put(&s->singles[8], wasm_f32x4_div(a, b));
	put(&s->singles[12], wasm_f32x4_replace_lane(same(wasm_f32x4_sqrt(wasm_f32x4_div(a, b))), 1, single));

	*(volatile double *)&s->doubles[0] = twice;
	s->doubles[1] = bits64(twice);
	put(&s->doubles[2], wasm_f64x2_splat(twice));
	v128_t c = same(wasm_v128_load64_splat(&s->c)), d = same(wasm_v128_load64_splat(&s->d));
	put(&s->doubles[4], wasm_f64x2_div(c, d));
	put(&s->doubles[6], wasm_f64x2_promote_low_f32x4(same(wasm_f32x4_div(a, b))));
	put(&s->doubles[8], wasm_f64x2_replace_lane(same(wasm_f64x2_div(c, d)), 1, twice));

	s->signs[0] = __builtin_copysignf(1, single);
	s->signs[1] = (float)__builtin_copysign(1, twice);
	return TWINSTEP_OK;
}
