/* A model whose input is the size of its state, in MiB. To rebuild wide.wasm:
 *
 *   clang --target=wasm32-wasi -mexec-model=reactor -O2 -s -I../../../program -o wide.wasm wide.c
 */
#include <stdint.h>
#include <stdlib.h>

#include "twinstep.h"

static size_t words;

size_t twinstep_state_size(const char *input, size_t input_size) { return (size_t)atoi(input) << 20; }

int twinstep_start(void *state, const char *input, size_t input_size) {
	words = twinstep_state_size(input, input_size) / sizeof(uint64_t);
	for (size_t i = 0; i < words; i++)
		((uint64_t *)state)[i] = i + (uint64_t)input[i % input_size];
	return TWINSTEP_OK;
}

int twinstep_step(void *state, void *sums) {
	uint64_t *word = state, carry = word[words - 1];
	for (size_t i = 0; i < words; i++)
		carry = word[i] += (carry << 7 | carry >> 57) + 1;
	return TWINSTEP_OK;
}
