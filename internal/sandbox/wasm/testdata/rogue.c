/* A program that counts, until at step 3 it does what its input names. With "stuck", its first step never ends. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifndef __wasm__
#include <signal.h>
#include <sys/socket.h>
#endif

#include "twinstep.h"

#ifndef STRIDE
#define STRIDE 1 /* another value makes a build that disagrees */
#endif

struct state {
	uint32_t step, count, poison, unused[13];
};

static const char *deed;
static uint32_t hidden;
static void *volatile kept;

static int is(const char *name) { return strcmp(deed, name) == 0; }

const char *twinstep_error(void) { return "the ice has melted"; }

size_t twinstep_state_size(const char *input, size_t size) {
	deed = input;
	if (is("unsized"))
		__builtin_trap();
	return is("refuse") ? 0 : is("huge") ? (size_t)1 << 31 : sizeof(struct state);
}

int twinstep_start(void *state, const char *input, size_t size) { return TWINSTEP_OK; }

static uint32_t recurse(volatile uint32_t depth) { return recurse(depth + 1) ^ (depth * recurse(depth + 2)); }

int twinstep_step(void *state, void *sums) {
	struct state *s = state;
	s->count += STRIDE;
	if (is("hidden") && ++hidden >= 700)
		s->count += hidden;
	if (is("saved"))
		s->count += hidden++;
	if (is("chatter"))
		printf("step %u\n", s->step), fflush(stdout);
	for (volatile int forever = is("stuck"); forever;)
		;
	if (++s->step != 3 && !s->poison)
		return TWINSTEP_OK;

	for (volatile int forever = is("loop") || s->poison == 1; forever;)
		;
	while (is("bomb") || s->poison == 2)
		kept = memset(malloc(1 << 20), 1, 1 << 20);
	if (is("trap") || s->poison == 3)
		__builtin_trap();
	if (is("overrun"))
		for (volatile char *p = state;; p++)
			*p = 1;
	if (is("recurse"))
		s->count = recurse(0);
	if (is("exit"))
		fputs("no more ice\n", stderr), exit(7);
#ifndef __wasm__
	if (is("rdrand")) /* hidden in the operand of another instruction, where the jail does not see it */
		__asm__ volatile(".byte 0xeb, 1, 0xb8; rdrand %%rax" : "=a"(s->count));
	if (is("murder") && kill(getppid(), SIGKILL) < 0)
		perror("kill"), exit(1);
	if (is("files") && !fopen("/etc/passwd", "r"))
		perror("/etc/passwd"), exit(1);
	if (is("sockets") && socket(AF_INET, SOCK_STREAM, 0) < 0)
		perror("socket"), exit(1);
#endif
	return is("fail") ? TWINSTEP_FAILED : TWINSTEP_OK;
}
