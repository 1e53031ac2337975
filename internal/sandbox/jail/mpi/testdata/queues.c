/* Preloaded, this answers the calls of library/jail.h with no jail. Messages pass through shared memory in the order in which they come.
 * It knows no standstill, and takes a wait of 10 ms for one. An access to a window, whose tag has the three highest bits, needs none. */
#define _GNU_SOURCE
#include "../library/jail.h"
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { DESCRIPTOR = 200 };
static const long BYTES = 1L << 36;
struct message { struct message *next; int from; uint64_t tag, size; char data[]; };
static struct { pthread_mutex_t lock; pthread_cond_t news; long size, used; struct message *queues[MAX_RANKS]; char room[]; } *const world = (void *)(1L << 40);

static void attach(void) { mmap(world, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, DESCRIPTOR, 0); }

static long launch(long size, int *pids) {
	dup2(memfd_create("world", MFD_CLOEXEC), DESCRIPTOR), ftruncate(DESCRIPTOR, BYTES), attach();
	pthread_mutexattr_t m;
	pthread_condattr_t c;
	pthread_mutexattr_init(&m), pthread_mutexattr_setpshared(&m, true), pthread_mutex_init(&world->lock, &m);
	pthread_condattr_init(&c), pthread_condattr_setpshared(&c, true), pthread_cond_init(&world->news, &c);
	world->size = size;
	/* As in the jail, no handler runs before the IDs are stored. The launcher could not pass its signal on. */
	sigset_t all, before;
	sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &before);
	int rank = 0;
	while (rank < size && (pids[rank] = fork()) != 0) rank++;
	if (rank < size) setenv("RANK", (char[]){'0' + rank, 0}, true);
	sigprocmask(SIG_SETMASK, &before, NULL);
	return rank;
}

static int rank(void) { return *getenv("RANK") - '0'; }

static void send(struct transfer *t) {
	struct message *m = (struct message *)(world->room + world->used), **link = &world->queues[t->peer];
	world->used += (sizeof *m + t->size + 7) & -8;
	*m = (struct message){NULL, rank(), t->tag, t->size};
	memcpy(m->data, t->address, t->moved = t->size), t->flags |= FINISHED;
	while (*link) link = &(*link)->next;
	*link = m;
}

/* Reports whether a receive took it. */
static bool offer(struct message *m, struct transfer *t, struct transfer *end) {
	while (t < end && (t->flags & FINISHED || (t->peer != ANY_PEER && t->peer != m->from) || (t->tag ^ m->tag) & t->mask)) t++;
	if (t == end) return false;
	t->flags |= FINISHED, t->peer = m->from, t->tag = m->tag, t->mask = -1, t->moved = m->size;
	memcpy(t->address, m->data, m->size < t->size ? m->size : t->size);
	return !(t->flags & PEEKS);
}

static bool waits_in_vain(void) {
	struct timespec now;
	clock_gettime(CLOCK_REALTIME, &now);
	long end = now.tv_nsec + 10000000;
	return pthread_cond_timedwait(&world->news, &world->lock, &(struct timespec){now.tv_sec + end / 1000000000, end % 1000000000}) != 0;
}

static long exchange(struct transfer *all, long count, enum until until) {
	pthread_mutex_lock(&world->lock);
	for (struct transfer *t = all; t < all + count; t++)
		if (t->flags & SENDS) send(t), pthread_cond_broadcast(&world->news);
	for (bool is_still = false;; is_still = waits_in_vain()) {
		for (struct message **link = &world->queues[rank()]; *link;)
			if (offer(*link, all, all + count)) *link = (*link)->next;
			else link = &(*link)->next;
		int awaited = 0, finished = 0, woken = false;
		for (struct transfer *t = all; t < all + count; t++) {
			if (t->flags & AWAITED) awaited++, finished += (t->flags & FINISHED) != 0;
			woken |= (is_still || t->tag >> 61 == 7) && (t->flags & (SENDS | FINISHED)) == FINISHED && t->tag & WAKES_RECEIVER;
		}
		if (woken || until == STANDSTILL || finished == awaited || (until == ONE_FINISHED && finished > 0)) return pthread_mutex_unlock(&world->lock);
	}
}

/* With NO_ALARM, the second that the launcher grants its ranks never ends, however slow the machine is. */
unsigned alarm(unsigned seconds) { return getenv("NO_ALARM") ? 0 : ((unsigned (*)(unsigned))dlsym(RTLD_NEXT, "alarm"))(seconds); }

long our_syscall(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long our_syscall(long number, long a, long b, long c, long d, long e, long f) {
	switch (number) {
	case LAUNCH_CALL: return launch(a, (int *)b);
	case RANK_CALL: return attach(), world->size << 32 | rank();
	case EXCHANGE_CALL: return exchange((struct transfer *)a, b, c);
	}
	return ((long (*)())dlsym(RTLD_NEXT, "syscall"))(number, a, b, c, d, e, f);
}
