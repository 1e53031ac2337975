/* Preloaded in a run outside the jail, this makes the lab's own MPI combine values in the order of tree.h. The real library still
 * moves the data and does the arithmetic. If that run then agrees with the jail's, the order was the only difference.
 *
 * It serves both binary interfaces, since it only passes handles on, and those travel in registers of the same size. */
#define _GNU_SOURCE
#include "tree.h"
#include <dlfcn.h>
#include <stdlib.h>

#pragma weak dlopen /* a shell has these only if its glibc is new, and never calls them */
#pragma weak dlsym

typedef void *handle;

static void *library(void) {
	static void *found;
	static const char names[][16] = {"libmpi.so.40", "libmpich.so.12", "libmpi.so.12"};
	for (int i = 0; i < 3 && !found; i++) found = dlopen(names[i], RTLD_LAZY | RTLD_NOLOAD);
	return found;
}
#define REAL(name) ((int (*)())dlsym(library(), "PMPI_" #name))

static int ask(int (*question)(), handle comm) {
	int answer;
	question(comm, &answer);
	return answer;
}
#define RANK ask(REAL(Comm_rank), comm)
#define SIZE ask(REAL(Comm_size), comm)
#define IS_INTER ask(REAL(Comm_test_inter), comm)
#define PEERS (IS_INTER ? ask(REAL(Comm_remote_size), comm) : SIZE)

/* MPI_ROOT is -3 or -4, and MPI_PROC_NULL -1 or -2. */
#define IS_ROOT (IS_INTER ? root < -2 : root == RANK)

/* Of the total elements that each rank has, ours gets count from first on, combined over the first few ranks. */
static int reduce(char *from, char *to, long total, handle type, handle op, handle comm, int first, int count, int ranks, const int *root) {
	if (root && *root < 0 && ranks == 0) return REAL(Gather)(NULL, 0, type, NULL, 0, type, *root, comm);
	long lower, extent, true_extent;
	REAL(Type_get_extent)(type, &lower, &extent), REAL(Type_get_true_extent)(type, &lower, &true_extent);
	char *room = calloc(PEERS * total * extent + true_extent + 1, 1), *values = room - lower;
	int is_in_place = from == (char *)1 || from == (char *)-1; /* in Open MPI, and in MPICH */
	if (root && IS_INTER) REAL(Gather)(from, total, type, values, total, type, *root, comm);
	else REAL(Allgather)(is_in_place ? to : from, total, type, values, total, type, comm);
	if (ranks > 0 && count > 0) {
		struct step steps[ranks];
		plan_tree(ranks, steps);
#define VALUES_OF(rank) (values + ((rank) * total + first) * extent)
		for (int i = 0; i < ranks - 1; i++) REAL(Reduce_local)(VALUES_OF(steps[i].left), VALUES_OF(steps[i].right), count, type, op);
		int bytes;
		REAL(Pack_size)(count, type, comm, &bytes);
		char *packed = malloc(bytes);
		REAL(Pack)(VALUES_OF(ranks - 1), count, type, packed, bytes, &(int){0}, comm);
		REAL(Unpack)(packed, bytes, &(int){0}, to, count, type, comm);
		free(packed);
	}
	free(room);
	return 0;
}

static int sum(const int counts[], int n) { return n == 0 ? 0 : counts[n - 1] + sum(counts, n - 1); }

/* The forms that should not block do block here. Fortran's bindings call the names with a P. */
#define BARE(...) __VA_ARGS__
#define REDUCTION(Name, name, counted, rooted, total, ...) \
	int MPI_##Name(char *from, char *to, counted, handle type, handle op, BARE rooted handle comm) { return reduce(from, to, total, type, op, comm, __VA_ARGS__); } \
	int MPI_I##name(char *from, char *to, counted, handle type, handle op, BARE rooted handle comm, void *request) { \
		reduce(from, to, total, type, op, comm, __VA_ARGS__); \
		return REAL(Ibarrier)(comm, request); \
	} \
	__typeof__(MPI_##Name) PMPI_##Name __attribute__((alias("MPI_" #Name))); \
	__typeof__(MPI_I##name) PMPI_I##name __attribute__((alias("MPI_I" #name)));

REDUCTION(Reduce, reduce, int n, (int root,), n, 0, n, IS_ROOT ? PEERS : 0, &root)
REDUCTION(Allreduce, allreduce, int n, (), n, 0, n, PEERS, NULL)
REDUCTION(Scan, scan, int n, (), n, 0, n, RANK + 1, NULL)
REDUCTION(Exscan, exscan, int n, (), n, 0, n, RANK, NULL)
REDUCTION(Reduce_scatter_block, reduce_scatter_block, int n, (), n * SIZE, n * RANK, n, PEERS, NULL)
REDUCTION(Reduce_scatter, reduce_scatter, const int counts[], (), sum(counts, SIZE), sum(counts, RANK), counts[RANK], PEERS, NULL)
