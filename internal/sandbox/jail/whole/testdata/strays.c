/* Its argument says which memory it touches, or that it prints what a model could seed itself from. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/time.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096 };

__attribute__((noinline)) void advance(void) { fflush(stdout), fflush(stderr); }

static void print_seeds(void) {
	unsigned long random;
	struct timespec steady, used, until;
	struct timeval date;
	if (getrandom(&random, sizeof random, 0) < 0) exit(1);
	clock_gettime(CLOCK_MONOTONIC, &steady), clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used), gettimeofday(&date, NULL);
	printf("%lx %lx %d %ld %ld %ld %llu\n", random, *(unsigned long *)getauxval(AT_RANDOM), getpid(), time(NULL), date.tv_usec, steady.tv_nsec, __builtin_ia32_rdtsc());
	printf("%ld %ld %ld\n", times(&(struct tms){0}), syscall(SYS_times, 0), clock());
	/* Whatever the seed, it has used no time yet, and a sleep until a second from now takes a second. */
	until = steady, until.tv_sec++;
	clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
	clock_gettime(CLOCK_MONOTONIC, &until);
	if (used.tv_sec != 0 || labs((until.tv_sec - steady.tv_sec - 1) * 1000000000 + until.tv_nsec - steady.tv_nsec) > 10000000) exit(2);
}

int main(int argc, char **argv) {
	const char *deed = argc > 1 ? argv[1] : "";
	volatile char *pages = mmap(NULL, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (!strcmp(deed, "unmapped")) munmap((void *)pages + PAGE, PAGE);
	if (!strcmp(deed, "closed") || !strcmp(deed, "opened")) mprotect((void *)pages + PAGE, PAGE, PROT_NONE);
	if (!strcmp(deed, "far")) pages -= 4 << 20;
	if (!strcmp(deed, "seeds")) print_seeds();
	advance(), advance();
	if (!strcmp(deed, "opened")) mprotect((void *)pages + PAGE, PAGE, PROT_READ);
	return pages[PAGE];
}
