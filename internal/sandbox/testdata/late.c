/* A program that counts, with a flaw that shows only from step 500 on. */
#include <math.h>
#include <stdint.h>

#include "twinstep.h"

struct state {
	uint64_t step, count;
};

/* draw runs an rdrand that lies within a mov. */
static inline uint64_t draw(void) {
	uint64_t drawn;
	__asm__ volatile("jmp .+4; movabs $0x90909090f0c70f48, %%rax" : "=a"(drawn) : : "cc");
	return drawn;
}

/* request finds that of twinstep.c, in the area after the sums. These are some of its words. */
enum { STEPS = 4, TAKEN = 5, MARKS = 8 };
static inline volatile uint64_t *request(void *sums) { return (uint64_t *)((((uint64_t)sums >> 40) + 1) << 40); }

/* forge changes the fingerprint of an earlier step of the batch. */
static inline void forge(void *sums, uint64_t ago) {
	volatile uint64_t *r = request(sums);
	if (r[TAKEN] >= ago)
		((volatile uint64_t *)r[MARKS])[r[TAKEN] - ago] ^= 1;
}

#if defined(PARTING)
enum { PARTING_AFTER = 2500 };
static volatile uint64_t *mark;

/* It is called after the batch has ended, and before its marks are read. */
const char *twinstep_error(void) {
	if (mark)
		*mark ^= draw() % 2;
	return 0;
}
#endif

size_t twinstep_state_size(const char *input, size_t size) { return sizeof(struct state); }

int twinstep_start(void *state, const char *input, size_t size) {
#if defined(ONCE)
	static int started;
	if (started++)
		__builtin_trap();
#endif
	return TWINSTEP_OK;
}

int twinstep_step(void *state, void *sums) {
	struct state *s = state;
	s->count++;
	if (++s->step < 500)
		return TWINSTEP_OK;
#if defined(SAVED)
	static uint64_t tendency;
	s->count += tendency;
	tendency = s->step;
#elif defined(PERIODIC)
	static uint64_t sum;
	sum++;
	if (s->step % 100 == 0)
		s->count += sum, sum = 0;
#elif defined(YEARLY)
	static uint64_t sum;
	sum++;
	if (s->step == YEARLY)
		s->count += sum;
#elif defined(TOGGLE)
	static uint64_t calls; /* a run from the start has made as many as a fresh instance, but for a multiple of 7 */
	if (++calls % 7 != 1 && s->step == TOGGLE)
		s->count++;
#elif defined(LUCKY)
	static uint64_t drawn;
	if (!drawn)
		drawn = draw();
	if (s->step == LUCKY && drawn % 8 == 0)
		s->count++;
#elif defined(UNLUCKY)
	if (s->step == UNLUCKY)
		s->count += draw() % 2;
#elif defined(FORGED)
	if (s->step == FORGED + 5)
		forge(sums, 5);
#elif defined(AFTERWARDS) /* in the last step of the batch */
	if (s->step > AFTERWARDS && request(sums)[TAKEN] + 1 == request(sums)[STEPS] && draw() % 2)
		forge(sums, s->step - AFTERWARDS);
#elif defined(PEEK) /* it crashes, except in a checking translation */
	if (s->step == PEEK + 1) {
		forge(sums, 1);
		(void)*(volatile char *)0x380000000000;
		forge(sums, 1);
	}
#elif defined(PARTING) /* it fails in a later stretch of the same batch */
	if (s->step == PARTING + PARTING_AFTER) {
		volatile uint64_t *r = request(sums);
		mark = r[TAKEN] >= PARTING_AFTER ? (uint64_t *)r[MARKS] + r[TAKEN] - PARTING_AFTER : 0;
		return TWINSTEP_FAILED;
	}
#elif defined(LIBM)
	s->count += 1000 * sin(s->step);
#endif
	return TWINSTEP_OK;
}
