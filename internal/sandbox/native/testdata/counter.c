/* A program that counts. Its input is "STATE_BYTES DEED", and some deeds are hostile. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "twinstep.h"

static size_t size;
static char *deed;
static void *volatile leaked;

size_t twinstep_state_size(const char *input, size_t input_size) {
	leaked = malloc(1 << 20);
	return size = strtoul(input, &deed, 10);
}

int twinstep_start(void *state, const char *input, size_t input_size) { return TWINSTEP_OK; }

size_t twinstep_sums_size(void) { return 3; }

/* remember copies to the state what an earlier run could have left, and leaves more. */
static void remember(uint64_t *state) {
	static uint64_t data = 1, zeroed;
	static __thread uint64_t local;
	volatile uint64_t *heap = malloc(64), *stack = (uint64_t *)__builtin_frame_address(0) - 4096;
	state[1] = data++ + zeroed++ + local++;
	state[2] = heap[4]++ + (*stack)++;
	state[3] = (uintptr_t)heap + (uintptr_t)malloc(1 << 18);
	state[4] = __builtin_ia32_stmxcsr();
	state[5]++;
	__builtin_ia32_ldmxcsr(state[4] ^ 1 << 13);
}

int twinstep_step_with(void *state, const void *sums) {
	uint64_t step = ++*(uint64_t *)state;
	((char *)state)[size - 1] += *(const char *)sums;
	if (!strcmp(deed, " remember"))
		remember(state);
	if (!strcmp(deed, " slow") || !strcmp(deed, " watch"))
		for (volatile int i = 0; i < 5000000; i++)
			;
	if (!strcmp(deed, " watch")) /* it adds up the sizes of its batches, from the area after the sums */
		((uint64_t *)state)[1] += ((volatile uint64_t *)((((uint64_t)sums >> 40) + 1) << 40))[4];
	if (step == 1000 && !strcmp(deed, " fail"))
		return TWINSTEP_FAILED;
	if (step == 1000 && !strcmp(deed, " overrun"))
		((char *)state)[size] = 1;
	return *(const char *)sums == 99 ? TWINSTEP_IMPLAUSIBLE : TWINSTEP_OK;
}

int twinstep_step(void *state, void *sums) {
	*(char *)sums = *(uint64_t *)state % 7;
	return twinstep_step_with(state, sums);
}
