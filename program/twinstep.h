/* twinstep.h: the interface between twinstep and your model.
 *
 * Define the first three functions, and build them as WebAssembly, or link
 * them statically with twinstep.c. docs/port-your-model.md is the guide.
 *
 * There is one rule: the next state depends only on the input and the state.
 * twinstep may load your program afresh, call twinstep_start, overwrite the
 * state with a later one, and expect the same bits from there on. So globals may
 * hold scratch space, and whatever follows from the input alone. All that
 * changes from step to step belongs in the state.
 *
 * The state may come from a cheat. Take sizes and indices from the input, or
 * check them. One copy of your program serves one job, on one thread.
 */
#ifndef TWINSTEP_H
#define TWINSTEP_H

#include <stddef.h>

#ifdef __wasm__
#define TWINSTEP_EXPORT(name) __attribute__((export_name(#name)))
#else
#define TWINSTEP_EXPORT(name) __attribute__((visibility("default")))
#endif

#ifdef __cplusplus
extern "C" {
#endif

enum { TWINSTEP_FAILED = -1, TWINSTEP_OK = 0, TWINSTEP_IMPLAUSIBLE = 1 };

/* Returns the size in bytes of this input's states, at most 1 GiB, or 0 to
 * refuse the input. It is called for every job of a batch at submission, so be
 * quick. A zero byte follows the input, so text can be read as a string. */
TWINSTEP_EXPORT(twinstep_state_size)
size_t twinstep_state_size(const char *input, size_t input_size);

/* Makes state 0. The state is zeroed, and aligned to 64 bytes. It stays where it
 * is for the whole job, and so does the input. */
TWINSTEP_EXPORT(twinstep_start)
int twinstep_start(void *state, const char *input, size_t input_size);

/* Takes one step in place, and writes its sums, if the program declares any.
 * Anything but TWINSTEP_OK fails the job. */
TWINSTEP_EXPORT(twinstep_step)
int twinstep_step(void *state, void *sums);

/* Optional: says why the last call refused or failed. */
TWINSTEP_EXPORT(twinstep_error)
const char *twinstep_error(void);

/* Optional, as a pair: for steps with a few values whose last bits depend on the
 * order of a summation. A machine that adds in another order is then found to
 * drift, which is blameless, where it would have been found at fault.
 *
 * twinstep_sums_size returns the bytes that they take, at most 64.
 *
 * twinstep_step_with takes a step using the given sums in place of its own. It
 * returns TWINSTEP_OK if some order of summation could have given them, and
 * otherwise TWINSTEP_IMPLAUSIBLE, having taken the step all the same. */
TWINSTEP_EXPORT(twinstep_sums_size)
size_t twinstep_sums_size(void);
TWINSTEP_EXPORT(twinstep_step_with)
int twinstep_step_with(void *state, const void *sums);

#ifdef __wasm__
/* The sandbox has no memory but the program's, so twinstep asks for some. */
#include <stdlib.h>
TWINSTEP_EXPORT(twinstep_alloc) __attribute__((weak))
void *twinstep_alloc(size_t size) {
	return aligned_alloc(64, (size + 63) / 64 * 64);
}
#endif

#ifdef __cplusplus
}
#endif

#endif
