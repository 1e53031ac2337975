/* Its argument names a rare use of memory or of clocks. It prints what it sees, or crashes. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096 };
static _Alignas(PAGE) volatile char table[2 * PAGE];
static clockid_t first;

__attribute__((noinline)) void advance(void) { fflush(stdout), fflush(stderr); }

static double seconds(clockid_t clock) {
	struct timespec t;
	return clock_gettime(clock, &t) ? -errno : t.tv_sec + 1e-9 * t.tv_nsec;
}

static void *compute(void *nothing) {
	usleep(1000);
	double before = seconds(first);
	while (seconds(CLOCK_THREAD_CPUTIME_ID) < 0.04) continue;
	printf("%d ", before >= 0 && seconds(first) - before < 0.02);
	return nothing;
}

static void *begin_late(void *nothing) { return printf("%d ", seconds(CLOCK_THREAD_CPUTIME_ID) < 0.02), nothing; }

static void time_threads(void) {
	pthread_t thread;
	struct rusage used;
	pthread_getcpuclockid(pthread_self(), &first);
	pthread_create(&thread, 0, compute, 0), pthread_join(thread, 0), advance();
	pthread_create(&thread, 0, begin_late, 0), pthread_join(thread, 0), advance();
	getrusage(RUSAGE_THREAD, &used);
	printf("%d %d %d", seconds(CLOCK_THREAD_CPUTIME_ID) < 0.02, used.ru_utime.tv_usec < 20000, seconds(CLOCK_PROCESS_CPUTIME_ID) >= 0.04);
}

static void name_clocks(void) {
	struct timespec t = {0};
	clockid_t own;
	clock_getcpuclockid(getpid(), &own);
	printf("%g %g %g %d ", seconds(10), seconds(99), seconds(-1), clock_nanosleep(99, 0, &t, 0));
	printf("%d %d %d", clock_getres(99, &t), seconds(CLOCK_TAI) > 9e8, seconds(own) >= 0 && seconds(own) < 60);
}

static void map_twice(int sync, int protect) {
	int file = open("field", O_RDWR | O_CREAT, 0644);
	if (ftruncate(file, 2 * PAGE)) return;
	volatile char *shared = mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), *own = mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	own[PAGE] = 1, shared[0] = shared[PAGE] = 7;
	if (protect) mprotect((void *)own, 2 * PAGE, PROT_READ);
	if (sync) msync((void *)shared, 2 * PAGE, MS_SYNC);
	printf("%d %d", own[0], own[PAGE]);
}

/* It writes to a private page what the file has too, and then changes the file. */
static void clear_own_page(int mapped, int protected) {
	int file = open("field", O_RDWR | O_CREAT, 0644);
	if (ftruncate(file, PAGE)) return;
	volatile char *shared = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), *own = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	own[0] = 0;
	if (protected) mprotect((void *)own, PAGE, PROT_READ);
	if (mapped) shared[0] = 7, msync((void *)shared, PAGE, MS_SYNC);
	else if (write(file, "\7", 1) != 1) return;
	printf("%d", own[0]);
}

/* Only the second page of its private mapping is ever writable. */
static void map_to_read(void) {
	int file = open("field", O_RDWR | O_CREAT, 0644);
	if (ftruncate(file, 2 * PAGE)) return;
	volatile char *shared = mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), *own = mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	munmap((void *)own, 2 * PAGE), own = mmap(0, 2 * PAGE, PROT_READ, MAP_PRIVATE, file, 0);
	mprotect((void *)own + PAGE, PAGE, PROT_READ | PROT_WRITE), own[PAGE] = 1, mprotect((void *)own + PAGE, PAGE, PROT_READ);
	shared[0] = shared[PAGE] = 7, msync((void *)shared, 2 * PAGE, MS_SYNC);
	printf("%d %d", own[0], own[PAGE]);
}

/* Of its three private pages, it has written to the first, the file changes beneath the second, and the third gets the bytes that it had. */
static void change_beneath(int print) {
	static char data[3 * PAGE] = {[0] = 7, [PAGE] = 7};
	int file = open("field", O_RDWR | O_CREAT, 0644);
	if (ftruncate(file, 3 * PAGE)) return;
	volatile char *own = mmap(0, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	own[0] = 1;
	if (write(file, data, sizeof data) != sizeof data || (print && write(1, (char *)own + PAGE, 1) != 1)) return;
	printf("%d %d ", own[0], own[2 * PAGE]);
	printf("%d ", *(char *)mmap((char *)own + PAGE, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
	munmap((void *)own, 3 * PAGE), own = mmap(0, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
	printf("%d", own[PAGE]);
}

static void write_to_own_stack(void) {
	_Alignas(PAGE) volatile char page[PAGE];
	mprotect((void *)page, PAGE, PROT_READ);
	page[0] = 1;
	mprotect((void *)page, PAGE, PROT_READ | PROT_WRITE);
}

static void run_own_stack(int protection, int runs_first, int reads) {
	_Alignas(PAGE) char page[PAGE];
	int (*volatile code)(void) = (void *)strcpy(page, "\x6a\x05\x58\xc3"); /* push $5; pop %rax; ret */
	if (runs_first) code();
	mprotect(page, PAGE, protection);
	printf("%d ", reads ? *(volatile char *)page : code());
	mprotect(page, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC);
	printf("%d", code());
}

int main(int argc, char **argv) {
	const char *deed = argc > 1 ? argv[1] : "";
	if (!strcmp(deed, "read-only") || !strcmp(deed, "opened")) mprotect((void *)table, PAGE, PROT_READ);
	if (!strcmp(deed, "closed")) mprotect((void *)table, PAGE, PROT_NONE);
	advance(), advance();
	if (!strcmp(deed, "threads")) time_threads();
	if (!strcmp(deed, "clocks")) name_clocks();
	if (!strcmp(deed, "synced") || !strcmp(deed, "unsynced") || !strcmp(deed, "synced, read-only")) map_twice(*deed == 's', strchr(deed, ',') != 0);
	if (!strcmp(deed, "cleared, stored") || !strcmp(deed, "cleared, written")) clear_own_page(strchr(deed, 's') != 0, 0);
	if (!strcmp(deed, "cleared, protected")) clear_own_page(1, 1);
	if (!strncmp(deed, "changed", 7)) change_beneath(strchr(deed, ',') != 0);
	if (!strcmp(deed, "never writable")) map_to_read();
	if (!strcmp(deed, "stack")) write_to_own_stack();
	if (!strcmp(deed, "code on the stack")) run_own_stack(PROT_READ | PROT_EXEC, 0, 0);
	if (!strncmp(deed, "closed stack", 12)) run_own_stack(PROT_NONE, strstr(deed, "run") != 0, strstr(deed, "read") != 0);
	table[PAGE] = table[0];
	if (!strcmp(deed, "opened")) mprotect((void *)table, PAGE, PROT_READ | PROT_WRITE);
	if (strcmp(deed, "closed")) table[0] = 1;
}
