// This program uses the jail's calls for ranks directly, as a hostile one could. Its first argument says what its ranks do.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { LAUNCH = 7400, RANK, EXCHANGE, PRINTS, HOLD, STAGGER };
enum { SEND = 1, AWAITED = 2, PEEK = 4, DONE = 8 };
enum { ALL, ANY, TEST };
typedef struct { uint32_t flags; int32_t peer; uint64_t tag, mask; void *addr; uint64_t size, moved; } transfer;

static int rank, size;
static unsigned char big[3 << 20], other[3 << 20];

#define check(fact) do if (!(fact)) { dprintf(2, "rank %d, line %d\n", rank, __LINE__); abort(); } while (0)
#define exchange(t, n, mode) syscall(EXCHANGE, t, (long)(n), (long)(mode))
static void send(int to, uint64_t tag, const void *data, uint64_t n) { exchange((&(transfer){SEND, to, tag, 0, (void *)data, n}), 1, ALL); }
static transfer receive(int from, uint64_t tag, void *data, uint64_t n) {
	transfer t = {AWAITED, from, tag, -1, data, n};
	exchange(&t, 1, ALL);
	return t;
}

static uint64_t now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000ull + t.tv_nsec;
}

__attribute__((noinline)) uint64_t compute(uint64_t x, long n) {
	while (n-- > 0) x = x * 6364136223846793005u + (x >> 29) + 1;
	return x;
}

static void ring(void) {
	uint64_t own = rank, left, right;
	for (int i = 0; i < 60; i++) {
		int before = (rank + size - 1) % size, after = (rank + 1) % size;
		transfer t[] = {{AWAITED, before, 1, -1, &left, 8}, {AWAITED, after, 2, -1, &right, 8}, {SEND, before, 2, 0, &own, 8}, {SEND, after, 1, 0, &own, 8}};
		exchange(t, 4, ALL);
		own = compute(own + 3 * left + 5 * right, 3000 * (rank + 1));
	}
	if (rank > 0) receive(rank - 1, 3, 0, 0);
	dprintf(1, "%d of %d: %lx\n", rank, size, own);
	if (rank + 1 < size) send(rank + 1, 3, 0, 0);
}

static volatile int flag;
static void raise_flag(int signal) { flag = 1; }
static void *helper(void *unused) { usleep(100); send(1, 20, 0, 0); return 0; }

// Each part is one thing that an MPI relies on.
static void rules(void) {
	uint64_t word = 0, pair[2];
	memset(big, rank + 1, sizeof big); // both send first, and more than a queue holds
	send(rank ^ 1, 1, big, sizeof big);
	check(receive(rank ^ 1, 1, other, sizeof other).moved == sizeof big && other[0] == (rank ^ 1) + 1 && !memcmp(other, other + 1, sizeof other - 1));

	send(rank ^ 1, 2, "first", 6), send(rank ^ 1, 3, "third", 6), send(rank ^ 1, 2, "second", 7);
	char a[8], b[8], c[4] = "...";
	char copy[] = "....";
	transfer peek = {AWAITED | PEEK, rank ^ 1, 3, -1, copy, 3};
	exchange(&peek, 1, ALL);
	check(!strcmp(copy, "thi."));
	check(peek.moved == 6 && receive(rank ^ 1, 3, c, 2).moved == 6 && !strcmp(c, "th."));
	transfer two[] = {{0, -1, 2, -1, a, 8}, {AWAITED, rank ^ 1, 2, -1, b, 8}}; // the earlier receive gets the earlier message
	exchange(two, 2, ALL);
	check(two[0].flags & DONE && two[0].peer == (rank ^ 1) && !strcmp(a, "first") && !strcmp(b, "second"));

	getrandom(&pair[0], 8, 0);
	for (int i = 0; i < 20 * rank; i++) now(); // which moves its clock
	pair[1] = now();
	word = pair[0], send(rank ^ 1, 4, pair, 16), receive(rank ^ 1, 4, pair, 16);
	check(word != pair[0] && now() >= pair[1]);

	if (rank == 0) { // a rank that polls lets another wake up
		transfer t = {AWAITED, 2, 5, -1};
		while (!(t.flags & DONE)) exchange(&t, 1, TEST);
	} else if (rank == 2) usleep(500), send(0, 5, 0, 0);

	pthread_t thread; // a thread gets its turn while its sibling waits for a message
	if (rank == 0) pthread_create(&thread, 0, helper, 0), receive(1, 21, 0, 0), pthread_join(thread, 0);
	if (rank == 1) receive(0, 20, 0, 0), send(0, 21, 0, 0);

	signal(SIGUSR1, raise_flag); // a signal reaches a rank that makes only private calls
	if (word = getpid(), rank == 2) {
		send(0, 6, &word, 8);
		do word = flag, send(3, 7, &word, 8), receive(3, 7, 0, 0); while (!word);
	} else if (rank == 3) do receive(2, 7, &word, 8), send(2, 7, 0, 0); while (!word);
	else if (rank == 0) receive(2, 6, &word, 8), kill(word, SIGUSR1);

	int tasks[64] = {0}; // no worker starves
	for (int left = 40, busy = size - 1; rank == 0 && busy > 0;) {
		int from = receive(-1, 8, 0, 0).peer;
		word = left-- > 0, tasks[from]++, busy -= !word, send(from, 9, &word, 8);
	}
	for (int i = 1; rank == 0 && i < size; i++) check(tasks[i] > 2);
	for (word = 1; rank > 0 && word; flag = compute(word, 2000 * rank)) send(0, 8, 0, 0), receive(0, 9, &word, 8);
	if (rank == 0) sleep(1), send(1, 10, big, sizeof big), dprintf(1, "done\n"); // to one that has ended
}

static struct { volatile long count; transfer sends[2]; } held;

// Rank 0 makes no exchange until rank 1 has all of its messages. The others compute, so that steps end meanwhile.
static void holds(void) {
	char word[8];
	if (rank == 0) {
		syscall(HOLD, &held), memset(big, 7, sizeof big);
		held.sends[0] = (transfer){SEND, 1, 1, 0, big, sizeof big}, held.sends[1] = (transfer){SEND, 1, 1, 0, "short", 6};
		__sync_synchronize(), held.count = 2;
		if (!fork()) usleep(1000), _exit(0);
		for (int tries = 0; access("received", F_OK); usleep(100)) check(tries++ < 10000);
		held.count = 0, exchange(held.sends, 2, ALL), send(1, 1, "last", 5), wait(0);
	} else if (rank == 1) {
		flag = compute(1, 1000000);
		check(receive(0, 1, other, sizeof other).moved == sizeof big && other[0] == 7 && !memcmp(other, other + 1, sizeof other - 1));
		check(receive(0, 1, word, 8).moved == 6 && !strcmp(word, "short"));
		creat("received", 0600);
		check(receive(0, 1, word, 8).moved == 5);
		dprintf(1, "each came once\n");
	} else flag = compute(1, 4000000);
}

// The clock's first readings are coarse, so it sleeps past those.
static void times(void) {
	sleep(1);
	uint64_t began = now();
	for (int i = 0; i < 1000; i++) exchange(((transfer[]){{SEND, rank ^ 1}, {AWAITED, rank ^ 1}}), 2, ALL);
	if (rank == 0) dprintf(1, "%ld", (now() - began) / 1000);
}

// The ranks read the clock after one standstill. They then make files, from the last rank to the first.
static void seeds(void) {
	struct stat made;
	syscall(STAGGER);
	uint64_t microseconds = now() / 1000;
	if (rank + 1 < size) receive(rank + 1, 0, 0, 0);
	fstat(creat((char[]){'0' + rank, 0}, 0600), &made);
	dprintf(1, "%lu %ld%09ld\n", microseconds, made.st_mtim.tv_sec, made.st_mtim.tv_nsec);
	if (rank > 0) send(rank - 1, 0, 0, 0);
}

// Each rank tests for a message in each of its steps, while a timer is set.
static void probes(void) {
	sleep(1), alarm(100);
	uint64_t began = now();
	for (int i = 0; i < 1000; i++) exchange((&(transfer){AWAITED | PEEK, -1}), 1, TEST);
	if (rank == 0) dprintf(1, "%ld", (now() - began) / 1000);
}

// Rank 0 polls for a message that comes after an hour, or never.
static void polls(int is_sent) {
	transfer t = {AWAITED, 1};
	uint64_t began = now();
	if (rank == 1 && is_sent) sleep(3600), send(0, 0, 0, 0);
	while (rank == 0 && !(t.flags & DONE)) exchange(&t, 1, TEST);
	if (rank == 0) dprintf(1, "%ld", (now() - began + 500000000) / 1000000000);
}

// Rank 2 sends more than the job's memory holds. Rank 0 takes it after a minute, or a timer or rank 1 ends the sender.
static void starves(const char *what) {
	int sender = getpid() - rank + 2;
	if (rank == 2 && strstr(what, "timer")) alarm(30);
	if (rank == 1 && strstr(what, "watchdog")) sleep(30), kill(sender, SIGKILL);
	if (rank == 0) sleep(60);
	for (int i = 0; rank == 2 && i < 100; i++) send(0, 1, big, sizeof big);
	for (int i = 0; rank == 0 && strstr(what, "sleeper") && i < 100; i++) receive(2, 1, other, sizeof other);
}

static uint64_t seed, seen;
static uint64_t draw(uint64_t *state, uint64_t n) { return ((*state = compute(*state, 3)) >> 20) % n; }
static void note(uint64_t x) { seen = compute(seen + x, 1); }
__attribute__((noinline)) static void deep(int n) { volatile char room[1 << 16]; room[0] = n; if (n) deep(n - 1); note(room[0]); }

// Both neighbours send at once, and it tries to see which was first: by one buffer for both, by a receive from any, or by waiting for either.
static void race(int how, int tag) {
	int a = (rank + 1) % size, b = (rank + size - 1) % size;
	uint64_t own = rank, got[3] = {0};
	transfer t[] = {{how == 1 ? 0 : DONE, -1, tag, -1, got + 2, 8}, {AWAITED, a, tag, -1, got, 8}, {AWAITED, b, tag, -1, got + (how > 0), 8}};
	for (int i = 0; i <= (how == 1); i++) send(a, tag, &own, 8), send(b, tag, &own, 8);
	exchange(t, 3, how == 2 ? ANY : ALL);
	note(got[0]), note(got[1]), note(got[2]), exchange(t, 3, ALL);
	if (how == 1) check(receive(-1, tag, 0, 0).peer != t[0].peer);
}

// It tries every way to learn of the schedule, and prints a digest of all that it has seen.
static void pry(void) {
	uint64_t common = seed, own = seed + rank + 1;
	int file = open("shared", O_RDWR | O_CREAT, 0600);
	signal(SIGUSR1, raise_flag);
	for (int round = 0; round < 40; round++) {
		transfer t[64];
		int n = 0, overlaps = draw(&own, 4) == 0;
		uint64_t at = 0;
		for (int i = 0; i < 8; i++) { // all ranks know who sends what
			int from = draw(&common, size), to = draw(&common, size);
			uint64_t bytes = i == 0 && draw(&common, 5) == 0 ? 1300000 : draw(&common, draw(&common, 2) ? 64 : 100000);
			if (from == rank) big[0] = seen, t[n++] = (transfer){SEND, to, round, 0, overlaps ? other : big, bytes};
			if (to == rank) t[n++] = (transfer){draw(&own, 2) * AWAITED, round % 4 ? from : -1, round, -1, other + at, bytes}, at += overlaps ? 0 : bytes;
		}
		t[n] = (transfer){PEEK, draw(&own, size + 1) - 1, 0, 0, draw(&own, 4) ? other + (2 << 20) - 8191 - 256 : other, 40000};
		exchange(t, n + 1, draw(&own, 2) ? ALL : draw(&own, 3));
		for (int i = 0; i <= n; i++) note(t[i].flags), note(t[i].moved), note(t[i].peer), note(t[i].tag), t[i].flags |= AWAITED;
		for (int i = 0; i < 2 << 20; i += 8191) note(other[i]);
		note(now()), note(flag), note(compute(1, draw(&own, 20000)));
		uint64_t word = 0;
		switch (draw(&own, 16)) {
		case 0: pwrite(file, &seen, 8, 0); break;
		case 1: pread(file, &word, 8, 0), note(word); break;
		case 2: if (!(word = fork())) _exit(0); waitpid(word, 0, 0), note(word); break;
		case 3: deep(draw(&own, 60)); break;
		case 4: usleep(draw(&own, 100)); break;
		case 5: if (round > 20) kill(getpid() - rank + draw(&own, size), SIGUSR1); break;
		default: { void *volatile p = malloc(draw(&own, 4 << 20)); note((uintptr_t)p), free(p); }
		}
		exchange(t, n, ALL);
		race(round % 3, 100 + round);
	}
	dprintf(1, "%d saw %lx\n", rank, seen);
}

static int launch(long n, const char *what);

// Each rank receives a function from the one before it, over the function that it has just run. Every third has a pause, and so runs as a copy.
static void functions(void) {
	unsigned char *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; i < 30; i++) {
		unsigned char code[] = {i % 3 ? 0x90 : 0xf3, 0x90, 0xb8, i, rank, 0, 0, 0xc3}; // mov $number, %eax; ret
		int before = (rank + size - 1) % size;
		transfer t[] = {{AWAITED, before, 1, -1, page, sizeof code}, {SEND, (rank + 1) % size, 1, 0, code, sizeof code}};
		exchange(t, 2, ALL);
		check(((int (*)(void))page)() == i + 256 * before);
		check(compute(1, 12000 * (rank + 1)));
	}
	if (rank == 0) dprintf(1, "each was new\n");
}

static void act(const char *what) {
	if (!strcmp(what, "ring")) ring();
	else if (!strcmp(what, "rules")) rules();
	else if (!strcmp(what, "holds")) holds();
	else if (!strcmp(what, "functions")) functions();
	else if (!strcmp(what, "times")) times();
	else if (!strcmp(what, "seeds")) seeds();
	else if (!strcmp(what, "probes")) probes();
	else if (strstr(what, "polls")) polls(!strcmp(what, "polls"));
	else if (strstr(what, "starves")) starves(what);
	else if (!strcmp(what, "pry")) pry();
	else if (!strcmp(what, "wanders")) { for (long i = 0; rank == 2 && i < 60000000; i++) flag = i; ring(); }
	else if (!strcmp(what, "lingers")) { if (!fork()) sleep(1), dprintf(open("/dev/stdout", O_WRONLY | O_TRUNC), "late\n"); }
	else if (!strcmp(what, "maps")) ftruncate(open("m", O_RDWR | O_CREAT, 0600), 4096), mmap(0, 4096, PROT_READ, MAP_SHARED, 3, 0), receive(0, 0, 0, 0);
	else if (!strcmp(what, "heaps")) for (int i = 0; i < 100 || (receive(0, 0, 0, 0), 0); i++) flag = (long)mmap(0, 1 << 20, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	else if (rank == 0 && !strcmp(what, "aborts")) for (;;) flag = compute(flag, 1000);
	else if (rank != 2) receive(2, 0, 0, 0);
	else if (!strcmp(what, "aborts")) _exit(7);
	else if (!strcmp(what, "crashes")) *(volatile int *)0 = 0;
	else if (!strcmp(what, "floods")) for (;;) send(0, 1, big, sizeof big);
	else if (!strcmp(what, "strays")) send(0, 1, (char *)sbrk(0) + (1 << 20), 8);
	else if (!strcmp(what, "misdirects")) send(size, 1, 0, 0);
	else if (!strcmp(what, "holds-nothing")) syscall(HOLD, 8L), pause();
	else if (!strcmp(what, "holds-a-receive")) held.count = 1, syscall(HOLD, &held), pause();
	else if (!strcmp(what, "nests")) launch(61, "ring");
	else if (!strcmp(what, "hides")) __asm__ volatile(".byte 0xeb, 1, 0xb8, 0x0f, 0xc7, 0xf0, 0x90" ::: "rax", "cc"); // rdrand, inside a mov
}

// launch does what mpirun does.
static int launch(long n, const char *what) {
	int ids[64], status, first = 0;
	long own = syscall(LAUNCH, n, ids);
	if (own < n) {
		rank = own, size = n;
		check(syscall(RANK) == (n << 32 | own));
		act(what);
		_exit(0);
	}
	while (wait(&status) > 0)
		if (status && !first)
			for (first = WEXITSTATUS(status), own = 0; own < n; own++) kill(ids[own], SIGKILL);
	while (syscall(PRINTS, (long)ids[0])) usleep(300000);
	return first;
}

int main(int argc, char **argv) {
	signal(SIGUSR1, SIG_IGN);
	seed = argc > 2 ? atol(argv[2]) : 0;
	if (strcmp(argv[1], "script")) return launch(4, argv[1]);
	size = 1, ring();
	launch(3, "ring");
	dprintf(1, "status %d\n", launch(4, "aborts"));
	if (!fork()) return dup2(creat("second", 0600), 1), launch(2, "ring"), launch(1, "lingers"), !dprintf(1, "end\n");
	launch(4, "rules");
}
