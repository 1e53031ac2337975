/* Makes many small writes from a seed, among all that could show a buffer. It prints the clock and the times of its files only in "times". */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { FILES = 6, PAGE = 4096 };
static int files[FILES], times, ends[2];
static char *page, *mapped;
static unsigned long state;
static unsigned below(unsigned n) { return ((state = state * 6364136223846793005 + 1442695040888963407) >> 33) % n; }

static void burst(void) {
	char line[3000];
	int one = files[below(FILES)], other = files[below(FILES)];
	for (int n = below(200); n > 0; n--) {
		int size = sprintf(line, "%*u\n", below(150) ? 1 : 1900 + below(300), below(1000));
		const char *from = below(8) ? line : below(2) ? memcpy(page + PAGE - size, line, size) : (size = 4, "abc\n");
		long done = write(below(4) ? one : other, from, below(50) ? size : 0);
		for (int i = 0; mapped && i < PAGE; i += 64) state += mapped[i];
		state += done < 0 ? errno : done;
	}
}

static void noteTimes(void) {
	struct timespec now;
	struct stat s;
	clock_gettime(CLOCK_MONOTONIC, &now), fstat(files[below(FILES)], &s);
	state += s.st_size, dprintf(times, "%ld %ld\n", now.tv_nsec, s.st_mtim.tv_nsec);
}

static void *race(void *name) {
	for (int n = 0; n < 150; n++) write(times, name, 1);
	return 0;
}

static void ring(int signal) { write(times, "!", 1); }

int main(int argc, char **argv) {
	state = atol(argv[1]) * 0x9e3779b97f4a7c15;
	page = mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), mprotect(page + PAGE, PAGE, PROT_NONE);
	times = open("times", O_WRONLY | O_CREAT | O_APPEND, 0600);
	// Two share an offset, one has its own in the same file, one appends to it, and two have the same place among the grants.
	files[0] = 1, files[1] = dup2(1, 9), files[2] = open("log", O_RDWR | O_CREAT, 0600), files[3] = dup(files[2]);
	files[4] = open("log", O_WRONLY), files[5] = open("log", O_WRONLY | O_APPEND);
	signal(SIGALRM, ring), signal(SIGPIPE, SIG_IGN), pipe(ends), close(ends[0]);
	for (int n = 12; n > 0; n--) {
		pthread_t thread;
		switch (burst(), below(12)) {
		case 0: noteTimes(); break;
		case 1: lseek(files[2], below(PAGE), SEEK_SET); break;
		case 2: fork() ? wait(0) : (burst(), _exit(0)); break;
		case 3: fork() ? (race("p"), wait(0)) : (race("c"), _exit(0)); break;
		case 4: pthread_create(&thread, 0, race, "t"), race("m"), pthread_join(thread, 0); break;
		case 5: setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 50}, 0), race("a"), alarm(0); break;
		case 6: dup2(below(2) ? ends[1] : open("log", O_RDONLY), files[4]); break;
		case 7: ftruncate(files[2], PAGE), lseek(files[2], 0, SEEK_SET), mapped = mmap(0, PAGE, PROT_READ, MAP_SHARED, files[2], 0); break;
		case 8: write(1, "a", 1), write(1, page, 1), state += write(1, 0, 1) + write(77, "a", 1); break;
		case 9: vfork() ? wait(0) : (write(1, "v", 1), write(1, "w", 1), _exit(0)); break;
		}
	}
	burst(), dprintf(1, "%lx\n", state), write(1, "last\n", 5), write(1, "words\n", 6);
	switch (below(8)) {
	case 0: *(volatile char *)0 = 0;
	case 1: abort();
	case 2: asm("int3");
	case 3: write(1, page, 1), write(1, page + PAGE - 1, 2), *(volatile char *)0 = 0; /* which Linux cuts short */
	}
}
