/* With three ranks, it does what its argument names: a mistake, or something that must come to an end. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define W MPI_COMM_WORLD
#define IS(name) !strcmp(argv[1], name)
enum { MANY = 20000, LONG = 1 << 20 };
static int rank, given[LONG], got[LONG], memory[LONG];
static MPI_Win win;

static void tell(int to) { MPI_Send(NULL, 0, MPI_INT, to, 0, W); }
static void hear(int from) { MPI_Recv(NULL, 0, MPI_INT, from, 0, W, MPI_STATUS_IGNORE); }

static void write_flag(void) { MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Put(&(int){1}, 1, MPI_INT, 0, 0, 1, MPI_INT, win), MPI_Win_unlock(0, win); }

static int read_flag(void) {
	int flag;
	MPI_Get(&flag, 1, MPI_INT, 0, 0, 1, MPI_INT, win), MPI_Win_flush(0, win);
	return flag;
}

/* A reader keeps its lock until a second has had one many times, while a writer waits. */
static int overtake(void) {
	if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win), tell(1), tell(2), hear(1), got[0] = read_flag(), MPI_Win_unlock(0, win);
	else hear(0);
	for (int i = 0; rank == 1 && i < 20; i++) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win), MPI_Win_unlock(0, win);
	if (rank == 1) tell(0);
	if (rank == 2) write_flag();
	return got[0] == 0;
}

/* Two readers poll, and each keeps its lock until the other has asked for one again. */
static int crowd_out(void) {
	if (rank == 2) return hear(0), write_flag(), 1;
	for (int flag = 0, round = 0; !flag; round++) {
		MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
		if (rank == 0 && round == 3) tell(2);
		for (int i = 0; i < 8 + 3 * rank; i++) flag = read_flag(), MPI_Iprobe(2, 1, W, &(int){0}, MPI_STATUS_IGNORE);
		MPI_Win_unlock(0, win);
	}
	return 1;
}

/* Each polls its own memory with no call that needs another rank, for a value that was put and not flushed. */
static int poll_alone(void) {
	MPI_Request request;
	MPI_Win_lock_all(MPI_MODE_NOCHECK, win);
	while (rank == 1 && !((volatile int *)memory)[0]) MPI_Win_sync(win);
	while (rank == 2 && !got[0]) MPI_Rget(got, 1, MPI_INT, 2, 0, 1, MPI_INT, win, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
	if (rank < 2) MPI_Put(&(int){1}, 1, MPI_INT, rank + 1, 0, 1, MPI_INT, win);
	return MPI_Barrier(W), MPI_Win_unlock_all(win), 1;
}

/* There are more requests than a rank may have receives, and more bytes than a queue holds. */
static int flood(void) {
	static MPI_Request requests[MANY];
	int next = (rank + 1) % 3, last = (rank + 2) % 3, is_right = 1;
	for (int i = 0; i < LONG; i++) given[i] = 3 * i + rank;
	MPI_Win_lock_all(0, win), MPI_Put(given, LONG, MPI_INT, next, 0, LONG, MPI_INT, win), MPI_Win_flush(next, win);
	for (int i = 0; i < MANY; i++) MPI_Rget_accumulate(&rank, 1, MPI_INT, got + i, 1, MPI_INT, next, i / 2, 1, MPI_INT, MPI_SUM, win, requests + i);
	for (int i = 0; i < MANY; i++) MPI_Wait(requests + i, MPI_STATUS_IGNORE), is_right &= got[i] == given[i / 2] + i % 2 * rank;
	MPI_Win_flush(next, win), MPI_Barrier(W), MPI_Get(got, LONG, MPI_INT, last, 0, LONG, MPI_INT, win), MPI_Win_unlock_all(win);
	for (int i = 0; i < LONG; i++) is_right &= got[i] == 3 * i + (i < MANY / 2 ? 3 : 1) * next;
	return is_right;
}

/* A rank writes a file while the others poll. Each of its calls needs a standstill, so they must not go on for long without one. */
static int write_beside_pollers(void) {
	enum { WRITES = 6000 };
	long polls = 0;
	FILE *file = rank == 0 ? fopen("log", "w") : NULL;
	for (int i = 0; rank == 0 && i < WRITES; i++) fputc('.', file), fflush(file);
	if (rank == 0) tell(1), tell(2);
	for (int found = rank == 0; !found; polls++) MPI_Iprobe(0, 0, W, &found, MPI_STATUS_IGNORE);
	return polls < 2 * WRITES;
}

static void keep(void *left, void *right, int *count, MPI_Datatype *type) {}

static void make_mistake(char **argv) {
	MPI_Datatype type;
	MPI_Op op;
	MPI_Comm own, link;
	MPI_Comm_split(W, rank > 0, 0, &own), MPI_Intercomm_create(own, 0, W, rank == 0, 0, &link), MPI_Win_fence(0, win);
	if (IS("beyond")) MPI_Put(given, 2, MPI_INT, 1, LONG - 1, 2, MPI_INT, win);
	if (IS("before")) MPI_Type_vector(2, 1, -2, MPI_INT, &type), MPI_Type_commit(&type), MPI_Get(got, 2, MPI_INT, 1, 1, 1, type, win);
	if (IS("too-long")) MPI_Put(given, 3, MPI_INT, 1, 0, 2, MPI_INT, win);
	if (IS("no-rank")) MPI_Get(got, 1, MPI_INT, 3, 0, 1, MPI_INT, win);
	if (IS("own-operation")) MPI_Op_create(keep, 1, &op), MPI_Accumulate(given, 1, MPI_INT, 1, 0, 1, MPI_INT, op, win);
	if (IS("mixed")) {
		MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 4}, (MPI_Datatype[]){MPI_INT, MPI_FLOAT}, &type), MPI_Type_commit(&type);
		MPI_Accumulate(given, 1, type, 1, 0, 1, type, MPI_SUM, win);
	}
	if (IS("not-locked")) MPI_Win_unlock(1, win);
	if (IS("locked-twice")) MPI_Win_lock_all(0, win), MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, win);
	if (IS("detached")) {
		MPI_Win_create_dynamic(MPI_INFO_NULL, W, &win), MPI_Win_attach(win, memory, 8), MPI_Win_detach(win, memory);
		MPI_Win_fence(0, win), MPI_Get(got, 1, MPI_INT, rank, (MPI_Aint)memory, 1, MPI_INT, win);
	}
	if (IS("scan")) MPI_Scan(given, got, 1, MPI_INT, MPI_SUM, link);
	if (IS("in-place")) MPI_Allreduce(MPI_IN_PLACE, got, 1, MPI_INT, MPI_SUM, link);
	if (IS("local-rank") && rank > 0) MPI_Send(given, 1, MPI_INT, 1, 0, link);
	if (IS("overlap")) MPI_Intercomm_create(W, 0, W, 0, 0, &link);
	MPI_Win_fence(0, win);
}

int main(int argc, char **argv) {
	char name[32];
	MPI_Init(&argc, &argv), MPI_Comm_rank(W, &rank), MPI_Win_create(memory, sizeof memory, sizeof(int), MPI_INFO_NULL, W, &win);
	int is_right = IS("overtake") ? overtake() : IS("crowd-out") ? crowd_out() : IS("poll-alone") ? poll_alone() :
		IS("flood") ? flood() : IS("write") ? write_beside_pollers() : (make_mistake(argv), 0);
	sprintf(name, "rank-%d", rank), fputs(is_right ? "right\n" : "wrong\n", fopen(name, "w"));
	return MPI_Win_free(&win), MPI_Finalize();
}
