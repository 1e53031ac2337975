/* twinstep.c: the main function of a native program that is written to twinstep.h.
 * Link it with your model, statically, on Linux for x86-64:
 *
 *   cc -static -O2 -ffp-contract=off -o model model.c twinstep.c
 *
 * In twinstep's jail, stopping a process costs as much as twenty steps of a small
 * model. So this file takes many steps at a time, and fingerprints each state.
 * Package internal/sandbox/native is the other end.
 *
 * Outside the jail, `./model INPUT STEPS` writes the last state to standard output,
 * which is the way to use a debugger or a profiler.
 */
#include <immintrin.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "twinstep.h"

#pragma weak twinstep_error
#pragma weak twinstep_sums_size
#pragma weak twinstep_step_with

enum function { STATE_SIZE, START, STEP, ERROR, SUMS_SIZE, STEP_WITH, BATCH };
enum { MAX_SUMS_BYTES = 64, STRIPE_BYTES = 128 };

struct request {
	uint64_t function;
	void *a, *b;
	size_t c;

	/* A batch takes steps on the state a, with b as room for their sums. */
	volatile uint64_t steps; /* twinstep may lower it, to end the batch early */
	volatile uint64_t taken;
	uint64_t state_bytes, sums_bytes;
	/* For each step, its fingerprint in 8 bytes and then its sums. If given_sums is
	 * set, those are there already, and the step is taken with them. */
	char *marks;
	uint64_t given_sums;
	/* The state is copied after step first_copy, and then every copy_every steps. */
	char *copies;
	uint64_t first_copy, copy_every;
};

/* yield stops the process with a result, and returns twinstep's next request. */
static struct request *yield(uint64_t result) {
	const uint64_t version = 0x327473206e697774; /* "twin st2" */
	struct request *next;
	__asm__ volatile("int3" : "=a"(next) : "a"(result), "d"(version) : "memory");
	return next;
}

/* fingerprint is that of package protocol/program/fingerprint. Zeros follow the state. */
__attribute__((target("avx,aes"))) static uint64_t fingerprint(const __m128i *state, size_t size) {
	const __m128i zero = _mm_setzero_si128(), *end = state + (size / STRIPE_BYTES + 1) * 8;
	__m128i lanes[8] = {zero, zero, zero, zero, zero, zero, zero, zero};
	for (; state < end; state += 8)
#pragma GCC unroll 8
		for (int i = 0; i < 8; i++)
			lanes[i] = _mm_aesenc_si128(lanes[i], state[i]);
#define FOLD(a, b) _mm_aesenc_si128(_mm_aesenc_si128(a, zero), b)
	__m128i low = FOLD(FOLD(lanes[0], lanes[1]), FOLD(lanes[2], lanes[3]));
	__m128i high = FOLD(FOLD(lanes[4], lanes[5]), FOLD(lanes[6], lanes[7]));
	__m128i all = FOLD(FOLD(low, high), zero);
	return _mm_cvtsi128_si64(_mm_aesenc_si128(all, zero));
}

/* batch returns the status of its last step. A step that fails does not count as taken. */
static int batch(struct request *r) {
	void *state = r->a, *sums = r->b;
	char *mark = r->marks, *copy = r->copies;
	uint64_t next_copy = r->first_copy;
	int status = TWINSTEP_OK;
	for (uint64_t taken = 0; taken < r->steps && status == TWINSTEP_OK; r->taken = taken) {
		memset(sums, 0, MAX_SUMS_BYTES);
		if (r->given_sums) {
			status = twinstep_step_with(state, memcpy(sums, mark + 8, r->sums_bytes));
			if (status != TWINSTEP_OK && status != TWINSTEP_IMPLAUSIBLE)
				break;
		} else {
			if ((status = twinstep_step(state, sums)) != TWINSTEP_OK)
				break;
			/* A copy of fixed size needs no call. The next mark overwrites what is too much. */
			memcpy(mark + 8, sums, MAX_SUMS_BYTES);
		}
		uint64_t print = fingerprint(state, r->state_bytes);
		memcpy(mark, &print, 8);
		mark += 8 + r->sums_bytes;
		if (++taken == next_copy) {
			memcpy(copy, state, r->state_bytes);
			copy += r->state_bytes;
			next_copy += r->copy_every;
		}
	}
	return status;
}

static uint64_t serve(struct request *r) {
	switch (r->function) {
	case STATE_SIZE:
		return twinstep_state_size(r->a, (size_t)r->b);
	case START:
		return twinstep_start(r->a, r->b, r->c);
	case STEP:
		return twinstep_step(r->a, r->b);
	case ERROR:
		return (uintptr_t)twinstep_error();
	case SUMS_SIZE:
		return twinstep_sums_size();
	case STEP_WITH:
		return twinstep_step_with(r->a, r->b);
	default:
		return batch(r);
	}
}

static int run_alone(const char *input, unsigned long long steps) {
	_Alignas(64) char sums[MAX_SUMS_BYTES];
	size_t size = twinstep_state_size(input, strlen(input));
	void *state = size ? aligned_alloc(64, (size + 63) / 64 * 64) : NULL;
	int status = state ? twinstep_start(memset(state, 0, size), input, strlen(input)) : TWINSTEP_FAILED;
	for (; steps > 0 && status == TWINSTEP_OK; steps--)
		status = twinstep_step(state, sums);
	if (status != TWINSTEP_OK) {
		fprintf(stderr, "%s\n", twinstep_error ? twinstep_error() : "the program failed");
		return 1;
	}
	return fwrite(state, size, 1, stdout) != 1;
}

int main(int argc, char **argv) {
	if (argc == 3)
		return run_alone(argv[1], strtoull(argv[2], NULL, 10));
	if (argc != 2 || strcmp(argv[1], "--in-the-jail") != 0) {
		fprintf(stderr, "usage: %s INPUT STEPS > STATE\n", argv[0]);
		return 2;
	}
	/* The first result says which functions the program has. */
	uint64_t result = 1 << STATE_SIZE | 1 << START | 1 << STEP | !!twinstep_error << ERROR |
	                  !!twinstep_sums_size << SUMS_SIZE | !!twinstep_step_with << STEP_WITH;
	for (;;)
		result = serve(yield(result));
}
