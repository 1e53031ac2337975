/* Makes most of the calls that the library has, and prints their results. Those must equal the real library's.
 * With an argument, it does one thing that must end it. */
#include "types.h"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define W MPI_COMM_WORLD
enum { N = 4096 };
static int from[N], to[N];

static void show(const char *what, int count) {
	printf("%s:", what);
	for (int i = 0; i < count; i++) printf(" %d", to[i]);
	printf("\n");
	memset(to, 0, sizeof to);
}

static void show_status(const char *what, MPI_Status *status) {
	int count, cancelled;
	MPI_Get_count(status, MPI_INT, &count), MPI_Test_cancelled(status, &cancelled);
	printf("%s: source %d, tag %d, count %d, cancelled %d\n", what, status->MPI_SOURCE, status->MPI_TAG, count, cancelled);
}

/* With one rank, MPICH 4.0 ignores the offset in MPI_Allgatherv, and Open MPI 4.1 takes those in MPI_Alltoallw for
 * elements and not bytes. Ours follows the standard, so each of these is compared with the other library only. */
#ifdef OPEN_MPI
static int allgatherv_at = 1, alltoallw_at = 0;
#else
static int allgatherv_at = 0, alltoallw_at = 8;
#endif

static void collectives(void) {
	int three = 3, two = 2, one = 1;
	MPI_Datatype integer = MPI_INT;
	MPI_Request request;
	MPI_Barrier(W), MPI_Bcast(to, 2, MPI_INT, 0, W), show("bcast", 3);
	MPI_Reduce(from, to, 3, MPI_INT, MPI_SUM, 0, W), show("reduce", 4);
	MPI_Allreduce(from, to, 2, MPI_2INT, MPI_MAXLOC, W), show("allreduce", 5);
	to[0] = 9, MPI_Allreduce(MPI_IN_PLACE, to, 1, MPI_INT, MPI_MAX, W), show("in place", 2);
	MPI_Scan(from, to, 3, MPI_INT, MPI_PROD, W), show("scan", 4);
	MPI_Reduce_scatter(from, to, &three, MPI_INT, MPI_SUM, W), show("reduce_scatter", 4);
	MPI_Reduce_scatter_block(from, to, 2, MPI_INT, MPI_SUM, W), show("reduce_scatter_block", 4);
	MPI_Gather(from, 2, MPI_INT, to, 2, MPI_INT, 0, W), show("gather", 3);
	MPI_Scatter(from, 2, MPI_INT, MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, 0, W), show("scatter", 3);
	MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, to, 2, MPI_INT, W), show("allgather", 3);
	MPI_Alltoall(from, 2, MPI_INT, to, 2, MPI_INT, W), show("alltoall", 3);
	MPI_Gatherv(from, 3, MPI_INT, to, &three, &two, MPI_INT, 0, W), show("gatherv", 6);
	MPI_Allgatherv(from, 3, MPI_INT, to, &three, &allgatherv_at, MPI_INT, W), show("allgatherv", 6);
	MPI_Scatterv(from, &three, &two, MPI_INT, to, 3, MPI_INT, 0, W), show("scatterv", 6);
	MPI_Alltoallv(from, &three, &two, MPI_INT, to, &three, &one, MPI_INT, W), show("alltoallv", 6);
	MPI_Alltoallw(from, &three, &alltoallw_at, &integer, to, &three, &alltoallw_at, &integer, W), show("alltoallw", 6);
	MPI_Iallreduce(from, to, 2, MPI_INT, MPI_MIN, W, &request), MPI_Wait(&request, MPI_STATUS_IGNORE), show("iallreduce", 3);
}

static void messages(void) {
	MPI_Request r[3];
	MPI_Status s[3] = {0};
	MPI_Comm other;
	int done, index, indexes[3];
	MPI_Comm_dup(W, &other);
	MPI_Isend(from, 2, MPI_INT, 0, 5, other, &r[0]), MPI_Isend(from + 2, 3, MPI_INT, 0, 6, W, &r[1]), MPI_Isend(from + 5, 1, MPI_INT, 0, 5, W, &r[2]);
	MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, W, s), show_status("probe", s);
	MPI_Recv(to, 9, MPI_INT, 0, 5, W, s), show_status("by tag", s), show("by tag", 3);
	MPI_Recv(to, 9, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, W, s), show_status("any", s), show("any", 4);
	MPI_Iprobe(0, 5, W, &done, s), printf("in the wrong communicator: %d\n", done);
	MPI_Recv(to, 9, MPI_INT, 0, 5, other, s), show("other", 3), MPI_Waitall(3, r, MPI_STATUSES_IGNORE);

	MPI_Irecv(to, 2, MPI_INT, 0, 1, W, &r[0]), MPI_Irecv(to + 2, 2, MPI_INT, 0, 2, W, &r[1]), MPI_Irecv(to + 4, 2, MPI_INT, 0, 2, W, &r[2]);
	MPI_Testall(3, r, &done, s), printf("all done: %d\n", done);
	MPI_Testany(3, r, &index, &done, s), printf("any done: %d %d\n", done, index);
	MPI_Ssend(from, 2, MPI_INT, 0, 2, W), MPI_Waitany(3, r, &index, s), printf("index %d\n", index), show_status("waitany", s);
	MPI_Send(from + 7, 1, MPI_INT, 0, 2, W), MPI_Waitsome(3, r, &done, indexes, s), printf("some: %d %d\n", done, indexes[0]), show("posted", 6);
	MPI_Cancel(&r[0]), MPI_Wait(&r[0], s), MPI_Test_cancelled(s, &done), printf("cancelled: %d\n", done);
	MPI_Waitany(3, r, &index, s), printf("none left: %d\n", index), show_status("empty", s);

	MPI_Recv_init(to, 2, MPI_INT, 0, 3, W, &r[0]), MPI_Send_init(from + 1, 2, MPI_INT, 0, 3, W, &r[1]);
	for (int i = 0; i < 2; i++) from[1] += 50, MPI_Startall(2, r), MPI_Waitall(2, r, s), show("persistent", 3);
	MPI_Request_free(&r[0]), MPI_Request_free(&r[1]);
	MPI_Sendrecv(from, 2, MPI_INT, MPI_PROC_NULL, 0, to, 2, MPI_INT, MPI_PROC_NULL, 0, W, s), show_status("nobody", s), show("nobody", 2);
	to[0] = 4, MPI_Sendrecv_replace(to, 1, MPI_INT, 0, 8, 0, 8, W, s), show_status("replace", s), show("replace", 2);
	MPI_Message matched;
	MPI_Isend(from, 3, MPI_INT, 0, 9, W, r), MPI_Mprobe(0, MPI_ANY_TAG, W, &matched, s), MPI_Iprobe(0, 9, W, to + 3, s);
	MPI_Mrecv(to, 3, MPI_INT, &matched, s), show_status("matched", s), show("matched", 4), MPI_Wait(r, s);

	MPI_Issend(from, 2, MPI_INT, 0, 4, W, &r[0]), MPI_Ssend_init(from + 2, 1, MPI_INT, 0, 4, W, &r[1]), MPI_Start(&r[1]);
	MPI_Issend(from + 3, 1, MPI_INT, 0, 4, W, &r[2]), MPI_Request_free(&r[2]);
	MPI_Testany(2, r, &index, &done, s), printf("synchronous, and not received: %d\n", done);
	MPI_Recv(to, 2, MPI_INT, 0, 4, W, s), MPI_Wait(&r[0], s), MPI_Test(&r[1], &done, s), printf("the second: %d\n", done);
	MPI_Recv(to + 2, 1, MPI_INT, 0, 4, W, s), MPI_Wait(&r[1], s), MPI_Request_free(&r[1]), MPI_Recv(to + 3, 1, MPI_INT, 0, 4, W, s), show("synchronous", 5);
	MPI_Comm_free(&other);
}

static void describe(MPI_Datatype type) {
	int size, counts[3], combiner, integers[16];
	MPI_Aint bounds[4], addresses[4];
	MPI_Datatype types[4];
	MPI_Type_size(type, &size), MPI_Type_get_extent(type, bounds, bounds + 1), MPI_Type_get_true_extent(type, bounds + 2, bounds + 3);
	MPI_Type_get_envelope(type, counts, counts + 1, counts + 2, &combiner);
	printf("size %d, bounds %ld %ld %ld %ld, combiner %d:", size, bounds[0], bounds[1], bounds[2], bounds[3], combiner);
	if (combiner != MPI_COMBINER_NAMED) MPI_Type_get_contents(type, counts[0], counts[1], counts[2], integers, addresses, types);
	for (int i = 0; i < counts[0]; i++) printf(" %d", integers[i]);
	for (int i = 0; i < counts[1]; i++) printf(" %ld", addresses[i]);
	printf("\n");
}

static void datatypes(void) {
	MPI_Datatype t, named[] = {MPI_CHAR, MPI_LONG_DOUBLE, MPI_DOUBLE_INT, MPI_SHORT_INT, MPI_LONG_DOUBLE_INT, MPI_2DOUBLE_PRECISION, MPI_C_DOUBLE_COMPLEX, MPI_LOGICAL, MPI_WCHAR};
	for (size_t i = 0; i < sizeof named / sizeof *named; i++) describe(named[i]);
	MPI_Type_create_struct(2, (int[]){1, 3}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_DOUBLE, MPI_CHAR}, &t), describe(t);
	MPI_Type_vector(3, 1, -2, MPI_INT, &t), describe(t);
	MPI_Type_contiguous(0, MPI_INT, &t), describe(t);
	for (int i = 0; i < 300; i++) {
		int size, position = 0;
		unsigned sum = 0;
		t = some_type(1 + i % 3), MPI_Type_commit(&t), describe(t), MPI_Type_size(t, &size);
		MPI_Pack(from, 2, t, to, sizeof to, &position, W), show("packed", position / sizeof(int));
		MPI_Sendrecv(from, size / 2, MPI_INT, 0, 0, to, 2, t, 0, 0, W, MPI_STATUS_IGNORE);
		for (int j = 0; j < N; j++) sum = 31 * sum + to[j];
		printf("%u ", sum), show("received", 8), MPI_Type_free(&t);
	}
}

static int deleted(MPI_Comm comm, int key, void *value, void *extra) { return printf("deleted %s\n", (char *)value), MPI_SUCCESS; }

static void communicators(void) {
	MPI_Comm grid, row, none, copy;
	MPI_Group all, empty;
	int sizes[2] = {0}, key, found, *largest;
	char *text, name[MPI_MAX_OBJECT_NAME];
	MPI_Dims_create(1, 2, sizes), MPI_Cart_create(W, 2, sizes, (int[]){0, 1}, 1, &grid);
	MPI_Cart_get(grid, 2, to, to + 2, to + 4), MPI_Cart_shift(grid, 0, 1, to + 6, to + 7), MPI_Cart_shift(grid, 1, -1, to + 8, to + 9);
	MPI_Cart_rank(grid, (int[]){0, -1}, to + 10), MPI_Topo_test(grid, to + 11), MPI_Topo_test(W, to + 12), show("grid", 13);
	MPI_Cart_sub(grid, (int[]){0, 1}, &row), MPI_Cartdim_get(row, to), MPI_Cart_get(row, 1, to + 1, to + 2, to + 3), show("row", 4);
	MPI_Comm_split(W, MPI_UNDEFINED, 0, &none), MPI_Comm_compare(W, grid, to), MPI_Comm_compare(W, W, to + 1), to[2] = none == MPI_COMM_NULL, show("compared", 3);
	MPI_Comm_group(W, &all), MPI_Group_excl(all, 1, (int[]){0}, &empty), MPI_Group_size(empty, to), MPI_Group_rank(empty, to + 1);
	MPI_Group_translate_ranks(all, 1, (int[]){0}, empty, to + 2), MPI_Comm_create(W, empty, &none), to[3] = none == MPI_COMM_NULL, show("groups", 4);
	MPI_Comm_get_name(W, name, &found), printf("%s %d\n", name, found);
	MPI_Comm_get_attr(W, MPI_TAG_UB, &largest, &found), printf("tags: %d\n", found && *largest >= 32767);
	MPI_Comm_get_attr(W, MPI_APPNUM, &largest, &found), printf("command: %d\n", found ? *largest : -1);
	MPI_Comm_create_keyval(MPI_COMM_DUP_FN, deleted, &key, NULL), MPI_Comm_set_attr(grid, key, "first"), MPI_Comm_dup(grid, &copy);
	MPI_Comm_get_attr(copy, key, &text, &found), printf("copied %s\n", text), MPI_Comm_set_attr(copy, key, "second"), MPI_Comm_free(&copy);
	MPI_Comm_set_attr(MPI_COMM_SELF, key, "at the end"), MPI_Comm_free_keyval(&key);

	MPI_Win window;
	int *shared, *seen;
	MPI_Aint bytes;
	MPI_Win_allocate_shared(16, 4, MPI_INFO_NULL, W, &shared, &window), MPI_Win_shared_query(window, 0, &bytes, to, &seen);
	MPI_Win_fence(0, window), MPI_Put(from, 2, MPI_INT, 0, 1, 2, MPI_INT, window), MPI_Win_fence(0, window);
	MPI_Get(to + 1, 1, MPI_INT, 0, 2, 1, MPI_INT, window), MPI_Win_fence(0, window), to[2] = seen[1], show("window", 3), MPI_Win_free(&window);
}

static void files(void) {
	MPI_File f;
	MPI_Info hints, copy;
	MPI_Datatype layout, gaps;
	MPI_Offset size, position;
	MPI_Status s;
	char value[8];
	MPI_Info_create(&hints), MPI_Info_set(hints, "colour", "green"), MPI_Info_set(hints, "colour", "purple"), MPI_Info_dup(hints, &copy);
	MPI_Info_get(copy, "colour", 7, value, to), MPI_Info_get_nkeys(copy, to + 1), MPI_Info_get_valuelen(copy, "shape", to + 2, to + 3), show(value, 4);
	MPI_Error_class(MPI_File_open(W, "absent", MPI_MODE_RDONLY, hints, &f), to), show("absent", 1);
	MPI_File_open(W, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, hints, &f), MPI_File_write(f, from + 100, 60, MPI_INT, &s);
	MPI_Type_create_subarray(3, (int[]){2, 3, 4}, (int[]){2, 2, 2}, (int[]){0, 1, 1}, MPI_ORDER_C, MPI_INT, &layout), MPI_Type_commit(&layout);
	MPI_Type_vector(3, 1, 2, MPI_INT, &gaps), MPI_Type_commit(&gaps);
	MPI_File_set_view(f, 8, MPI_INT, layout, "native", hints), MPI_Type_free(&layout);
	MPI_File_write_all(f, from, 1, gaps, &s), MPI_File_write_at_all(f, 5, from + 20, 8, MPI_INT, &s), MPI_Get_count(&s, MPI_INT, to), show("count", 1);
	MPI_File_get_position(f, &position), MPI_File_seek(f, -2, MPI_SEEK_CUR), MPI_File_read(f, to, 2, gaps, &s), show("through the view", 10);
	MPI_File_set_view(f, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL), MPI_File_set_size(f, 200), MPI_File_get_size(f, &size);
	MPI_File_read_at(f, 0, to, 60, MPI_INT, &s), MPI_Get_count(&s, MPI_INT, to + 51), printf("%lld %lld ", size, position), show("whole", 52), MPI_File_close(&f);
	MPI_Error_class(MPI_File_open(W, "field", MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_WRONLY, hints, &f), to), to[1] = MPI_File_delete("field", hints), show("exists", 2);
#ifndef OPEN_MPI
	MPI_File_open(W, "ufs:field", MPI_MODE_CREATE | MPI_MODE_WRONLY, hints, &f), MPI_File_close(&f), to[0] = remove("field"), show("prefix", 1);
#endif
	MPI_Sendrecv(from, 3, MPI_2INT, 0, 77, to + 2, 3, MPI_2INT, 0, 77, W, &s), MPI_Get_elements(&s, MPI_2INT, to);
	MPI_Sendrecv(from, 3, MPI_DOUBLE_INT, 0, 77, to + 2, 3, MPI_DOUBLE_INT, 0, 77, W, &s), MPI_Get_elements(&s, MPI_DOUBLE_INT, to + 1), show("pairs", 2);
}

/* The extents of datatypes whose parts are not aligned, in which the two libraries differ. */
static void odd_extents(void) {
	MPI_Datatype t[7], wide;
	MPI_Aint lower, extent, back[] = {18, 9, 0};
	int ones[] = {1, 1, 1};
	MPI_Type_create_resized(MPI_DOUBLE, 0, 13, &wide);
	MPI_Type_create_hvector(2, 1, 12, MPI_DOUBLE, t), MPI_Type_create_hvector(3, 2, -20, MPI_DOUBLE, t + 1), MPI_Type_create_hvector(2, 1, 14, wide, t + 2);
	MPI_Type_create_hindexed(3, ones, back, MPI_DOUBLE, t + 3), MPI_Type_create_hindexed_block(3, 1, back, MPI_DOUBLE, t + 4);
	MPI_Type_create_struct(3, ones, back, (MPI_Datatype[]){MPI_DOUBLE, MPI_DOUBLE, MPI_DOUBLE}, t + 5);
	MPI_Type_create_struct(3, ones, back, (MPI_Datatype[]){MPI_INT, wide, MPI_DOUBLE}, t + 6);
	for (int i = 0; i < 7; i++) MPI_Type_get_extent(t[i], &lower, &extent), to[2 * i] = lower, to[2 * i + 1] = extent;
	show("odd extents", 14);
}

/* The bounds of datatypes that are or hold an empty one, and of a struct of one type under two handles. */
static void empty_extents(void) {
	MPI_Datatype t[8], none, wide, same;
	MPI_Aint lower, extent, at[] = {2, 64};
	int ones[] = {1, 1};
	MPI_Type_contiguous(0, MPI_INT, &none), MPI_Type_create_resized(none, 4, 12, &wide), MPI_Type_dup(MPI_INT, &same);
	MPI_Type_create_struct(2, ones, at, (MPI_Datatype[]){MPI_DOUBLE, none}, t), MPI_Type_create_struct(2, ones, at, (MPI_Datatype[]){none, wide}, t + 1);
	MPI_Type_vector(3, 0, 4, MPI_INT, t + 2), MPI_Type_create_hvector(2, 1, 70, none, t + 3), MPI_Type_create_hindexed_block(2, 0, at, MPI_INT, t + 4);
	MPI_Type_contiguous(3, wide, t + 5), MPI_Type_create_hindexed(2, ones, at, none, t + 6);
	MPI_Type_create_struct(2, ones, at, (MPI_Datatype[]){MPI_INT, same}, t + 7);
	for (int i = 0; i < 8; i++) MPI_Type_get_extent(t[i], &lower, &extent), to[2 * i] = lower, to[2 * i + 1] = extent;
	show("empty extents", 16);
}

/* Each way to read passes the end of a file, and a write follows. */
static void short_reads(void) {
	for (int way = 0; way < 6; way++) {
		MPI_File f;
		MPI_Offset size;
		MPI_Request r = MPI_REQUEST_NULL;
		MPI_File_open(W, "short", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &f);
		MPI_File_write_at(f, 0, from, 5, MPI_BYTE, MPI_STATUS_IGNORE);
		if (way < 4) (way == 0 ? MPI_File_read : way == 1 ? MPI_File_read_all : way == 2 ? MPI_File_read_shared : MPI_File_read_ordered)(f, to + 9, 8, MPI_BYTE, MPI_STATUS_IGNORE);
#ifndef OPEN_MPI /* which crashed in one of these */
		else (way == 4 ? MPI_File_iread : MPI_File_iread_all)(f, to + 9, 8, MPI_BYTE, &r);
#endif
		MPI_Wait(&r, MPI_STATUS_IGNORE);
		(way == 2 || way == 3 ? MPI_File_write_shared : MPI_File_write)(f, from, 2, MPI_BYTE, MPI_STATUS_IGNORE);
		MPI_File_get_size(f, &size), MPI_File_close(&f), to[way] = size;
	}
	show("short reads", 6);
}

int main(int argc, char **argv) {
	MPI_Comm comm;
	for (int i = 0; i < N; i++) from[i] = i + 1;
	MPI_Initialized(to), MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, to + 1), MPI_Initialized(to + 2);
	MPI_Comm_rank(W, to + 3), MPI_Comm_size(W, to + 4), MPI_Get_version(to + 5, to + 6), show("world", 7);
	switch (argc > 1 ? argv[1][0] : 0) {
	case 's': return MPI_Comm_spawn("model", NULL, 2, MPI_INFO_NULL, 0, W, &comm, NULL);
	case 'e': return short_reads(), MPI_Finalize();
	case 'n': return MPI_Send(from, 1, MPI_INT, 1, 0, W);
	case 'g': return MPI_Cart_create(W, 1, (int[]){4}, (int[]){1}, 0, &comm);
	case 'w': return MPI_Recv(to, 1, MPI_INT, 0, 0, W, MPI_STATUS_IGNORE);
	case 'u': return MPI_Ssend(from, 1, MPI_INT, 0, 0, W);
	case 'l': return MPI_Sendrecv(from, 2, MPI_INT, 0, 0, to, 1, MPI_INT, 0, 0, W, MPI_STATUS_IGNORE);
	}
	collectives(), messages(), datatypes(), odd_extents(), empty_extents(), communicators(), files();
	MPI_Finalize(), MPI_Finalized(to), show("ended", 1);
}
