/* Compares fingerprints on the ocean model: what each adds to a step, and how many
 * accidents each misses. It needs Debian's libxxhash-dev, and a processor with AVX-512.
 *
 *   top=$(git rev-parse --show-toplevel)
 *   cc -O2 -ffp-contract=off -I$top/program -c $top/examples/c/ocean.c
 *   cc -O2 -march=native -I$top/program fingerprints.c ocean.o && ./a.out 'nx=16 ny=16 seed=7 wind=100'
 */
#include <immintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "twinstep.h"

static uint64_t none(const void *state, size_t size) { return 0; }
static uint64_t xxh3(const void *state, size_t size) { return XXH3_64bits(state, size); }

static uint64_t crc32c(const void *state, size_t size) {
	const uint64_t *w = state;
	uint64_t a = 0, b = 0, c = 0, d = 0;
	for (size_t i = 0; i < size / 8; i += 4)
		a = _mm_crc32_u64(a, w[i]), b = _mm_crc32_u64(b, w[i + 1]), c = _mm_crc32_u64(c, w[i + 2]), d = _mm_crc32_u64(d, w[i + 3]);
	return a + 3 * b + 5 * c + 7 * d;
}

__attribute__((target("vaes,avx2"))) static uint64_t aes256(const void *state, size_t size) {
	const __m256i *w = state;
	__m256i a[4] = {0};
	for (size_t i = 0; i < size / 32; i += 4)
		a[0] = _mm256_aesenc_epi128(a[0], w[i]), a[1] = _mm256_aesenc_epi128(a[1], w[i + 1]),
		a[2] = _mm256_aesenc_epi128(a[2], w[i + 2]), a[3] = _mm256_aesenc_epi128(a[3], w[i + 3]);
	__m256i x = _mm256_aesenc_epi128(_mm256_aesenc_epi128(_mm256_aesenc_epi128(a[0], a[1]), a[2]), a[3]);
	x = _mm256_aesenc_epi128(_mm256_aesenc_epi128(x, a[0]), a[0]);
	return x[0] ^ x[1] ^ x[2] ^ x[3];
}

static uint64_t aes128(const void *state, size_t size) {
	__m128i a[8] = {0}, zero = {0};
	for (const __m128i *w = state, *end = w + (size + 127) / 128 * 8; w < end; w += 8)
		_Pragma("GCC unroll 8") for (int i = 0; i < 8; i++) a[i] = _mm_aesenc_si128(a[i], w[i]);
	_Pragma("GCC unroll 8") for (int i = 1; i < 8; i++) a[0] = _mm_aesenc_si128(_mm_aesenc_si128(a[0], zero), a[i]);
	return _mm_aesenc_si128(_mm_aesenc_si128(a[0], zero), zero)[0];
}

/* The same lanes, folded in pairs. This is the one in use. */
static uint64_t aes128_pairs(const void *state, size_t size) {
	__m128i a[8] = {0}, zero = {0};
	for (const __m128i *w = state, *end = w + (size + 127) / 128 * 8; w < end; w += 8)
		_Pragma("GCC unroll 8") for (int i = 0; i < 8; i++) a[i] = _mm_aesenc_si128(a[i], w[i]);
#define FOLD(a, b) _mm_aesenc_si128(_mm_aesenc_si128(a, zero), b)
	__m128i all = FOLD(FOLD(FOLD(a[0], a[1]), FOLD(a[2], a[3])), FOLD(FOLD(a[4], a[5]), FOLD(a[6], a[7])));
	return _mm_aesenc_si128(FOLD(all, zero), zero)[0];
}

/* Eight lanes of 64 bits, in vectors of so many bytes. Each lane has a sum a of its words,
 * and a second value b that takes in a after each word. */
#define SUM(name, bytes, second, both) \
	static uint64_t name(const void *state, size_t size) { \
		typedef uint64_t vector __attribute__((vector_size(bytes))); \
		enum { n = 64 / bytes }; \
		vector as[n] = {0}, bs[n] = {0}, a, b; \
		for (const vector *w = state, *end = w + (size + 63) / 64 * n; w < end; w += n) \
			_Pragma("GCC unroll 4") for (int i = 0; i < n; i++) a = as[i] += w[i], b = bs[i], bs[i] = second; \
		uint64_t h = size; \
		_Pragma("GCC unroll 8") for (int i = 0; i < 8; i++) { \
			a = as[i / (8 / n)], b = bs[i / (8 / n)]; \
			h = (h ^ (both)[i % (8 / n)]) * 0x9e3779b97f4a7c15; \
			h ^= h >> 32; \
		} \
		return h; \
	}
SUM(plain, 32, b, a)
SUM(fletcher, 32, b + a, a + 2 * b)
SUM(fletcher_apart, 32, b + a, a + (b << 23 | b >> 41))
SUM(add_xor, 32, b ^ a, a + (b << 23 | b >> 41))
SUM(shift128, 16, (b ^ b >> 29) + a, a + 2 * b)
SUM(shift256, 32, (b ^ b >> 29) + a, a + 2 * b)
SUM(shift512, 64, (b ^ b >> 29) + a, a + 2 * b)

#define ENTRY(f) {#f, f}
static struct {
	const char *name;
	uint64_t (*of)(const void *, size_t);
} all[] = {ENTRY(none), ENTRY(xxh3), ENTRY(crc32c), ENTRY(aes128), ENTRY(aes128_pairs), ENTRY(aes256), ENTRY(plain), ENTRY(fletcher),
           ENTRY(fletcher_apart), ENTRY(add_xor), ENTRY(shift128), ENTRY(shift256), ENTRY(shift512)};
enum { count = sizeof all / sizeof *all, turns = 301 };

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static int ascending(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

int main(int argc, char **argv) {
	size_t size = twinstep_state_size(argv[1], strlen(argv[1])), room = (size + 4095) / 4096 * 4096 + 4096;
	char *state = memset(aligned_alloc(4096, room), 0, room), *other = memset(aligned_alloc(4096, room), 0, room);
	twinstep_start(state, argv[1], strlen(argv[1]));
	static double ratios[count][turns];
	static volatile uint64_t sink;
	float sums;
	for (int turn = 0; turn < turns; turn++) {
		double bare = 0;
		for (int f = 0; f < count; f++) {
			double began = now();
			for (size_t s = 0; s <= 4000000 / size; s++)
				twinstep_step(state, &sums), sink = all[f].of(state, size);
			double took = now() - began;
			ratios[f][turn] = took / (bare = f ? bare : took);
		}
	}
	/* A bit flips in the field, and one step spreads the damage before the state is fingerprinted. */
	long missed[count] = {0}, accidents = 0;
	for (size_t trial = 0; trial < 3000000000 / size; trial++) {
		memcpy(other, state, size);
		other[32 + rand() % (size - 32)] ^= 1 << rand() % 8;
		twinstep_step(state, &sums), twinstep_step(other, &sums);
		memcpy(other, state, 32); /* or the energy would give it away */
		if (memcmp(state, other, size) == 0)
			continue;
		accidents++;
		for (int f = 1; f < count; f++)
			missed[f] += (uint32_t)all[f].of(state, size) == (uint32_t)all[f].of(other, size);
	}
	for (int f = 1; f < count; f++) {
		qsort(ratios[f], turns, sizeof(double), ascending);
		printf("%-15s %.3f times a bare step; missed %ld of %ld\n", all[f].name, ratios[f][turns / 2], missed[f], accidents);
	}
}
