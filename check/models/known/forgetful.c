/* A step function, for WebAssembly. If its input begins with an s, it keeps a value outside its state from step 10 on. */
#include <stdlib.h>
#define EXPORT(name) __attribute__((export_name(#name))) name

struct state { unsigned long long x, step, bad; };
static unsigned long long hidden;

unsigned long EXPORT(twinstep_state_size)(const char *input, unsigned long size) { return sizeof(struct state); }

int EXPORT(twinstep_start)(struct state *s, const char *input, unsigned long size) {
	*s = (struct state){0, 0, size && input[0] == 's'};
	for (unsigned long n = 1; n < size; n++)
		s->x = 10 * s->x + input[n] - '0';
	return 0;
}

int EXPORT(twinstep_step)(struct state *s, void *sums) {
	if (++s->step == 10)
		hidden = s->bad;
	s->x = s->x * 6364136223846793005 + 1 + hidden;
	return 0;
}

void *EXPORT(twinstep_alloc)(unsigned long size) { return calloc(1, size + 1); }
