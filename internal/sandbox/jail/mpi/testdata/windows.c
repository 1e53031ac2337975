/* Random accesses to windows. A target's memory has a part for each origin, and a last one into which all accumulate. */
#include "random.h"

enum { PART = N / 16, SLOT = PART / 4, COMMON = 15 * PART };
static MPI_Win win;
static int *memory, unit;
static MPI_Aint starts[MOST]; /* of a dynamic window's memory */

static MPI_Aint at(int target, int index) { return starts[target] + index * (MPI_Aint)sizeof(int) / unit; }

static void make_window(void) {
	static int own[N];
	int flavor = pick(3), *value, found;
	MPI_Aint start = 0, *bytes;
	memory = own, unit = pick(2) && flavor < 2 ? sizeof(int) : 1;
	if (flavor == 0) MPI_Win_create(memory, sizeof own, unit, MPI_INFO_NULL, comm, &win);
	if (flavor == 1) MPI_Win_allocate(sizeof own, unit, MPI_INFO_NULL, comm, &memory, &win);
	if (flavor == 2) MPI_Win_create_dynamic(MPI_INFO_NULL, comm, &win), MPI_Win_attach(win, memory, sizeof own), MPI_Get_address(memory, &start);
	MPI_Win_get_attr(win, MPI_WIN_BASE, &value, &found), to[0] = value == memory;
	MPI_Win_get_attr(win, MPI_WIN_SIZE, &bytes, &found), to[1] = flavor < 2 ? *bytes : found;
	MPI_Win_get_attr(win, MPI_WIN_DISP_UNIT, &value, &found), to[2] = *value;
	MPI_Win_get_attr(win, MPI_WIN_CREATE_FLAVOR, &value, &found), to[3] = *value;
	MPI_Win_get_attr(win, MPI_WIN_MODEL, &value, &found), to[4] = *value, show("window of flavor %d", flavor);
	EACH(N) memory[i] = (i + rank) % 7;
	MPI_Allgather(&start, 1, MPI_AINT, starts, 1, MPI_AINT, comm);
}

static void show_memory(const char *name) {
	show("%s fetched", name), MPI_Barrier(comm);
	MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, win), memcpy(to, memory, sizeof to), MPI_Win_unlock(rank, win);
	show("%s left", name), MPI_Barrier(comm);
}

#define ACCESS(Name, name, ...) do { \
	MPI_Request request; \
	if (origin != rank) break; \
	if (with_request) MPI_R##name(__VA_ARGS__, win, &request), MPI_Wait(&request, IGNORED); \
	else MPI_##Name(__VA_ARGS__, win); \
} while (0)

/* Each access has its own slot of the origin's part. Every rank picks the numbers of every origin. */
static void access_target(int origin, int target, int is_passive, MPI_Op common_op) {
	static const int digits[] = {0, 1, 2, 3, 4, 5, 6};
	MPI_Op ops[] = {MPI_SUM, MPI_MAX, MPI_BXOR, MPI_REPLACE, MPI_PROD};
	for (int slot = 0, slots = pick(5); slot < slots; slot++) {
		int n = 1 + pick(3), with_request = is_passive && pick(3) == 0, *result = TO + target * PART + slot * SLOT, long_n = SLOT - MARGIN - pick(9), compared = pick(7);
		MPI_Aint place = at(target, origin * PART + slot * SLOT + MARGIN);
		MPI_Op op = ops[pick(5)], fetching_op = pick(4) ? op : MPI_NO_OP;
		int way = pick(12);
		if ((n + 1) * span > SLOT - 2 * MARGIN) continue;
		if (origin == rank) fprintf(out, "access %d\n", way);
		switch (way) {
		case 0: ACCESS(Put, put, FROM, n * ints, MPI_INT, target, place, n, type); break;
		case 1: ACCESS(Put, put, FROM, n, type, target, place, n * ints, MPI_INT); break;
		case 2: ACCESS(Put, put, FROM, long_n, MPI_INT, target, place, long_n, MPI_INT); break;
		case 3: ACCESS(Get, get, result, n * ints, MPI_INT, target, place, n, type); break;
		case 4: ACCESS(Get, get, result, n, type, target, place, n * ints, MPI_INT); break;
		case 5: ACCESS(Get, get, result, long_n, MPI_INT, target, place, long_n, MPI_INT); break;
		case 6: ACCESS(Accumulate, accumulate, FROM, n * ints, MPI_INT, target, place, n, type, op); break;
		case 7: /* Open MPI 4.1 fetches wrong values through some derived datatypes. */
			ACCESS(Get_accumulate, get_accumulate, FROM, n * ints, MPI_INT, result, n * ints, MPI_INT, target, place, IS_OPEN_MPI ? n * ints : n, IS_OPEN_MPI ? MPI_INT : type, fetching_op);
			break;
		case 8: ACCESS(Accumulate, accumulate, FROM, long_n, MPI_INT, target, at(target, COMMON), long_n, MPI_INT, common_op); break;
		case 9: ACCESS(Accumulate, accumulate, FROM, n, MPI_2INT, target, place, n, MPI_2INT, n % 2 ? MPI_MAXLOC : MPI_MINLOC); break;
		case 10: EACH(n * (origin == rank)) MPI_Fetch_and_op(FROM + i, result + i, MPI_INT, target, place, fetching_op, win); break;
		case 11: if (origin == rank) MPI_Compare_and_swap(FROM, &digits[compared], result, MPI_INT, target, place, win);
		}
	}
}

static MPI_Group group_of(int chosen[]) {
	MPI_Group all, some;
	int ranks[MOST], n = 0;
	EACH(size) if (chosen[i]) ranks[n++] = i;
	MPI_Comm_group(comm, &all), MPI_Group_incl(all, n, ranks, &some), MPI_Group_free(&all);
	return some;
}

enum way { FENCES, POSTS, LOCKS, LOCK_OF_ALL, WAYS };

static void epoch(enum way way) {
	MPI_Op common_op = pick(2) ? MPI_SUM : MPI_MIN;
	int reaches[MOST][MOST], reached_by[MOST], tests = pick(2), unchecked = pick(2) ? MPI_MODE_NOCHECK : 0;
	EACH(size * size) reaches[i / size][i % size] = pick(3) > 0;
	EACH(size) reached_by[i] = reaches[i][rank];
	if (way == FENCES) MPI_Win_fence(MPI_MODE_NOPRECEDE, win);
	if (way == POSTS) MPI_Win_post(group_of(reached_by), 0, win), MPI_Win_start(group_of(reaches[rank]), 0, win);
	if (way == LOCK_OF_ALL) MPI_Win_lock_all(unchecked, win);
	EACH(size * size) {
		int origin = i / size, target = i % size, kind = pick(2) ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, flush = pick(8);
		if (!reaches[origin][target]) continue;
		if (origin == rank && way == LOCKS) MPI_Win_lock(kind, target, 0, win);
		access_target(origin, target, way >= LOCKS, common_op);
		if (origin != rank || way < LOCKS) continue;
		if (flush < 2) (flush ? MPI_Win_flush : MPI_Win_flush_local)(target, win), fprintf(out, "flushed %d\n", TO[target * PART]);
		else if (flush < 4) (flush % 2 ? MPI_Win_flush_all : MPI_Win_flush_local_all)(win), fprintf(out, "flushed %d\n", TO[target * PART]);
		if (way == LOCKS) MPI_Win_unlock(target, win);
	}
	if (way == FENCES) MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
	if (way == POSTS) MPI_Win_complete(win), tests || MPI_Win_wait(win);
	for (int done = way != POSTS || !tests; !done;) MPI_Win_test(win, &done);
	if (way == LOCK_OF_ALL) MPI_Win_unlock_all(win);
	show_memory((char *[]){"fences", "posts", "locks", "a lock of all"}[way]);
}

static int fetch(int host, int index, int given, MPI_Op op) {
	int old;
	MPI_Fetch_and_op(&given, &old, MPI_INT, host, at(host, index), op, win), MPI_Win_flush(host, win);
	return old;
}

/* This loses a count unless the caller has excluded all others. */
static void count(int host) {
	int n;
	MPI_Get(&n, 1, MPI_INT, host, at(host, 0), 1, MPI_INT, win), MPI_Win_flush(host, win), n++;
	MPI_Put(&n, 1, MPI_INT, host, at(host, 0), 1, MPI_INT, win), MPI_Win_flush(host, win);
}

/* The ranks compete, by MPI's lock, by tickets as in XIOS, or by a swap. Or they pass a token, for which each polls its own memory. */
static void contest(int way) {
	int host = pick(size), first_ticket = (1 + host) % 7, free = (2 + host) % 7;
	if (way > 0) MPI_Win_lock_all(0, win);
	EACH(2) {
		if (way == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, host, 0, win), count(host), MPI_Win_unlock(host, win);
		if (way == 1) {
			for (int ticket = fetch(host, 1, 1, MPI_SUM) - first_ticket; fetch(host, 2, 0, MPI_NO_OP) - free != ticket;) MPI_Iprobe(0, 0, comm, &(int){0}, IGNORED);
			count(host), fetch(host, 2, 1, MPI_SUM);
		}
		if (way == 2) {
			for (int old = -1; old != free; MPI_Iprobe(0, 0, comm, &(int){0}, IGNORED)) MPI_Compare_and_swap(&(int){-1}, &free, &old, MPI_INT, host, at(host, 2), win), MPI_Win_flush(host, win);
			count(host), fetch(host, 2, free, MPI_REPLACE);
		}
		if (way == 3) {
			while ((rank > 0 || i > 0) && ((volatile int *)memory)[3] != 100 + i) MPI_Win_sync(win), MPI_Iprobe(0, 0, comm, &(int){0}, IGNORED);
			count(host), fetch((rank + 1) % size, 3, 100 + i + (rank + 1) / size, MPI_REPLACE);
		}
	}
	if (way > 0) MPI_Win_unlock_all(win);
	show_memory((char *[]){"MPI's lock", "tickets", "swaps", "a token"}[way]);
}

int main(int argc, char **argv) {
	begin(&argc, &argv);
	EACH(atoi(argv[2])) {
		begin_round(argv, i);
		int salt = pick(99), splits = salt % 3 == 0 && !IS_OPEN_MPI; /* which gives the shared memory of two such windows one name */
		MPI_Comm_split(comm, splits && rank >= size / 2, -rank * salt % 5, &comm), MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size);
		make_window(), contest(i % 4), pick_type(), epoch(pick(WAYS)), epoch(pick(WAYS));
		MPI_Win_free(&win), MPI_Comm_free(&comm);
	}
	return MPI_Finalize();
}
