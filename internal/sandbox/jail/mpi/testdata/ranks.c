/* Random calls within one group. */
#include "random.h"
#include <complex.h>

static void collective(void) {
	int n = pick(4), root = pick(size), in_place = pick(3) == 0, counts[MOST], at[MOST], pairs[MOST], pair_ints[MOST], plain_at[MOST], bytes_at[MOST], plain_bytes_at[MOST];
	MPI_Datatype types[MOST], plain_types[MOST];
	if (size == 1) return; /* where both real libraries have mistakes: see calls.c */
	EACH(size) {
		counts[i] = pick(4), at[i] = 4 * (size - 1 - i) + pick(2), pairs[i] = (rank * i + n) % 4, pair_ints[i] = pairs[i] * ints, plain_at[i] = 3 * i * ints;
		bytes_at[i] = at[i] * span * sizeof(int), plain_bytes_at[i] = plain_at[i] * sizeof(int), types[i] = type, plain_types[i] = MPI_INT;
	}
	void *all_from = in_place ? MPI_IN_PLACE : FROM, *root_from = rank == root ? all_from : FROM, *root_to = rank == root && in_place ? MPI_IN_PLACE : TO;
	switch (pick(11)) {
	case 0: EITHER(Bcast, bcast, rank == root ? FROM : TO, n, type, root); break;
	case 1: EITHER(Gather, gather, root_from, n * ints, MPI_INT, TO, n, type, root); break;
	case 2: EITHER(Gatherv, gatherv, root_from, counts[rank] * ints, MPI_INT, TO, counts, at, type, root); break;
	case 3: EITHER(Scatter, scatter, FROM, n, type, root_to, n * ints, MPI_INT, root); break;
	case 4: EITHER(Scatterv, scatterv, FROM, counts, at, type, root_to, counts[rank] * ints, MPI_INT, root); break;
	case 5: EITHER(Allgather, allgather, all_from, n * ints, MPI_INT, TO, n, type); break;
	case 6: EITHER(Allgatherv, allgatherv, all_from, counts[rank], type, TO, counts, at, type); break;
	case 7: EITHER(Alltoall, alltoall, all_from, n, type, TO, n * ints, MPI_INT); break;
	case 8: EITHER(Alltoallv, alltoallv, n ? all_from : FROM, pairs, at, type, TO, pair_ints, plain_at, MPI_INT); break; /* Open MPI 4.1 hangs later if an empty one is in place */
	case 9: MPI_Alltoallw(FROM, pair_ints, plain_bytes_at, plain_types, TO, pairs, bytes_at, types, comm), show("alltoallw"); break; /* Open MPI 4.1 crashes in the other form */
	case 10: EITHER(Bcast, bcast, rank == root ? from : to, N, MPI_INT, root);
	}
}

static void reduction(void) {
	MPI_Op ops[] = {MPI_SUM, MPI_PROD, MPI_MAX, MPI_MIN, MPI_BAND, MPI_BOR, MPI_BXOR, MPI_LAND, MPI_LOR, MPI_LXOR}, op, own;
	static int values[N];
	MPI_Datatype t;
	int way = pick(6), n = way < 2 && pick(3) == 0 ? 9000 + pick(9) : pick(5), root = pick(size), in_place = pick(3) == 0, salt = pick(99), counts[MOST];
	MPI_Op_create(compose, 0, &own), memset(values, 0, sizeof values);
#define SMALL ((i + salt) * (rank + 2) % 7 % 4)
#define FILL(C, handle, operation, statement) { C *v = (void *)values; t = handle, op = operation; EACH(9100) statement; break; }
#define PLACED(C, handle) FILL(struct { C value; int place; }, handle, pick(2) ? MPI_MAXLOC : MPI_MINLOC, (v[i].value = SMALL, v[i].place = 9 - rank))
	switch (pick(13)) {
	case 0: FILL(int, MPI_INT, ops[pick(10)], v[i] = SMALL - 1)
	case 1: FILL(long, MPI_LONG, ops[pick(10)], v[i] = SMALL - 1)
	case 2: FILL(unsigned, MPI_UNSIGNED, ops[pick(10)], v[i] = SMALL - IS_OPEN_MPI) /* MPICH 4.0 compares them as signed */
	case 3: FILL(short, MPI_SHORT, ops[pick(10)], v[i] = SMALL - 1)
	case 4: FILL(unsigned char, MPI_UNSIGNED_CHAR, ops[pick(10)], v[i] = SMALL)
	case 5: FILL(double, MPI_DOUBLE, ops[pick(4)], v[i] = SMALL - 1.5)
	case 6: FILL(float, MPI_REAL, ops[pick(4)], v[i] = SMALL - 1.5)
	case 7: FILL(double complex, MPI_C_DOUBLE_COMPLEX, ops[pick(2)], v[i] = SMALL + 3 + I / 2)
	case 8: FILL(long, MPI_INTEGER8, ops[pick(7)], v[i] = SMALL - 1)
	case 9: PLACED(int, MPI_2INT)
	case 10: PLACED(float, MPI_FLOAT_INT)
	default: MPI_Type_vector(2, 1, 2, MPI_INT, &t), MPI_Type_commit(&t); FILL(int, t, own, v[i] = 2 * SMALL + 1)
	}
	EACH(size) counts[i] = pick(4);
	if (way == 0 && (rank != root || root != 0)) in_place = 0; /* MPICH 4.0 crashes if a long one is in place at another root */
	if (way >= 3) in_place = 0; /* that leaves some of the buffer undefined */
	void *given = in_place ? memcpy(to, values, sizeof to), MPI_IN_PLACE : values;
	char name[MPI_MAX_OBJECT_NAME];
	MPI_Type_get_name(t, name, &(int){0}), fprintf(out, "%d of %s, in place %d\n", n, name, in_place);
	EACH(10) if (op == ops[i]) fprintf(out, "operation %d\n", i);
	switch (way) {
	case 0: EITHER(Reduce, reduce, given, to, n, t, op, root); break;
	case 1: EITHER(Allreduce, allreduce, given, to, n, t, op); break;
	case 2: EITHER(Scan, scan, given, to, n, t, op); break;
	case 3: EITHER(Exscan, exscan, given, rank ? to : values + N / 2, n, t, op); break;
	case 4: EITHER(Reduce_scatter, reduce_scatter, given, to, counts, t, op); break;
	case 5: EITHER(Reduce_scatter_block, reduce_scatter_block, given, to, n, t, op);
	}
	MPI_Op_free(&own);
}

static void messages(void) {
	int distance = pick(size), next = (rank + distance) % size, last = (rank + size - distance) % size, n = 1 + pick(3), tag = pick(99), done = 0, index, indexes[4];
	MPI_Request r[4] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
	MPI_Status s[4];
	MPI_Message message;
	int way = pick(9);
	switch (way) {
	case 0: MPI_Sendrecv(FROM, n * ints, MPI_INT, next, tag, TO, n + 1, type, last, MPI_ANY_TAG, comm, s); break;
	case 1: MPI_Sendrecv_replace(to, N - pick(9), MPI_INT, next, tag, MPI_ANY_SOURCE, tag, comm, s); break;
	case 2: /* A later receive does not overtake one with wildcards, and neither takes a collective call's message. */
		MPI_Irecv(TO, n, type, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, r), MPI_Bcast(&done, 1, MPI_INT, 0, comm);
		MPI_Isend(FROM, n, type, next, tag, comm, r + 1), MPI_Isend(from, N / 2, MPI_INT, next, tag, comm, r + 2);
		MPI_Recv(to + N / 2, N / 2, MPI_INT, last, tag, comm, IGNORED), MPI_Waitall(4, r, s);
		break;
	case 3: /* A synchronous send finishes while its receiver waits for something else. */
		MPI_Irecv(TO, n, type, last, tag, comm, r), MPI_Ssend(FROM, n, type, next, tag, comm), MPI_Barrier(comm), MPI_Wait(r, s);
		break;
	case 4: /* But not before there is a receive. */
		MPI_Issend(FROM, n, type, next, tag, comm, r), MPI_Test(r, to + N - 1, IGNORED), MPI_Barrier(comm);
		while (!done) MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &done, s);
		MPI_Recv(TO, n, type, s->MPI_SOURCE, s->MPI_TAG, comm, IGNORED), MPI_Wait(r, IGNORED);
		break;
	case 5: /* Tags choose among messages. */
		EACH(3) MPI_Isend(FROM + i, n + i, type, next, i, comm, r + i);
		MPI_Mprobe(last, 1, comm, &message, s), MPI_Recv(TO, n + 2, type, last, 2, comm, IGNORED), MPI_Probe(last, MPI_ANY_TAG, comm, s), show_status(s, type);
		MPI_Recv(TO + N / 4, n, type, last, 0, comm, IGNORED), MPI_Mrecv(TO + N / 2, n + 1, type, &message, s);
		while (!done) MPI_Testall(3, r, &done, s + 1);
		break;
	case 6:
		MPI_Recv_init(TO, n, type, last, tag, comm, r), MPI_Send_init(TO + N / 2, n, type, next, tag, comm, r + 1);
		EACH(3) MPI_Startall(2, r), MPI_Waitall(2, r, s), memcpy(to + N / 2, to, sizeof to / 2);
		MPI_Request_free(r), MPI_Request_free(r + 1);
		break;
	case 7: /* Waitany returns for a send, although the receive cannot finish yet. */
		MPI_Irecv(TO, n, type, last, 100, comm, r), MPI_Irecv(to + N / 2, 9, MPI_INT, last, tag, comm, r + 3), MPI_Isend(from, 9, MPI_INT, next, tag, comm, r + 1);
		MPI_Waitany(2, r, to + N - 1, IGNORED), MPI_Barrier(comm), MPI_Isend(FROM, n, type, next, 100, comm, r + 2);
		while (done != MPI_UNDEFINED) MPI_Waitsome(3, r + 1, &done, indexes, s + 1);
		for (done = 0; !done;) MPI_Testany(4, r, &index, &done, s);
		break;
	case 8:
		MPI_Irecv(TO, n, type, last, 100, comm, r), MPI_Barrier(comm), MPI_Cancel(r), MPI_Wait(r, s), MPI_Test_cancelled(s, to + N - 1);
		MPI_Sendrecv(FROM, n, type, rank + 1 < size ? rank + 1 : MPI_PROC_NULL, tag, TO, n, type, rank ? rank - 1 : MPI_PROC_NULL, tag, comm, s);
	}
	show_status(s, type), show("messages %d", way), MPI_Barrier(comm);
}

/* Exchanges halos as MITgcm does, until the library reads ahead. Now and then it breaks the habit. */
static void halos(void) {
	int next = (rank + 1) % size, last = (rank + size - 1) % size, second_tag = pick(2), n = pick(4) ? 9 : 9000;
	for (int round = 0; round < 12; round++) {
		int change = pick(20), length = n - pick(3), *halo = to + round % 4 * 3 * n;
		MPI_Request r[3] = {[2] = MPI_REQUEST_NULL};
		MPI_Status s[3];
		MPI_Isend(from + round, length, MPI_INT, next, 2, comm, r), MPI_Isend(from + 20 + round, length, MPI_INT, last, 0, comm, r + 1);
		if (change != 0) (change == 1 ? MPI_Issend : MPI_Isend)(from + 40 + round, length, MPI_INT, last, second_tag, comm, r + 2);
		MPI_Recv(halo, n, MPI_INT, last, 2, comm, IGNORED);
		if (change == 2) MPI_Barrier(comm);
		MPI_Recv(halo + n, n, MPI_INT, next, change == 3 ? MPI_ANY_TAG : 0, comm, s), show_status(s, MPI_INT);
		if (change == 0) MPI_Isend(from + 60 + round, length, MPI_INT, last, second_tag, comm, r + 2);
		for (int found = change != 4; !found;) MPI_Iprobe(next, MPI_ANY_TAG, comm, &found, s);
		MPI_Recv(halo + 2 * n, n, MPI_INT, next, change == 4 ? s->MPI_TAG : second_tag, comm, IGNORED), MPI_Waitall(3, r, s);
		fprintf(out, "%d %d %d\n", halo[0], halo[n], halo[2 * n]);
	}
	show("halos");
}

static void show_group(MPI_Group g) {
	MPI_Group world;
	int ranks[MOST];
	EACH(MOST) ranks[i] = i;
	MPI_Comm_group(MPI_COMM_WORLD, &world), MPI_Group_size(g, to), MPI_Group_rank(g, to + 1), MPI_Group_compare(g, world, to + 2);
	MPI_Group_translate_ranks(g, to[0], ranks, world, to + 3), MPI_Group_free(&world), show("group");
}

static MPI_Group some_group(int depth) {
	MPI_Group all, made;
	int ranks[MOST], n = 1 + pick(size), shift = pick(size), range[1][3] = {{size - 1, pick(size), -1 - pick(2)}};
	EACH(n) ranks[i] = (i + shift) % size;
	MPI_Comm_group(comm, &all);
	if (depth > 0) {
		MPI_Group a = some_group(depth - 1), b = some_group(0);
		(shift % 3 == 0 ? MPI_Group_union : shift % 3 == 1 ? MPI_Group_intersection : MPI_Group_difference)(a, b, &made);
	} else if (pick(2)) {
		(pick(3) ? MPI_Group_incl : MPI_Group_excl)(all, n, ranks, &made);
	} else {
		(pick(3) ? MPI_Group_range_incl : MPI_Group_range_excl)(all, 1, range, &made);
	}
	show_group(made);
	return made;
}

static MPI_Comm some_grid(void) {
	int dimensions = 1 + pick(3), sizes[3] = {0}, periodic[] = {pick(2), pick(2), pick(2)}, kept[] = {pick(2), pick(2), pick(2)}, distance = pick(7) - 3;
	MPI_Comm grid, part;
	MPI_Dims_create(size - (size > 1 && pick(2)), dimensions, sizes), MPI_Cart_create(comm, dimensions, sizes, periodic, pick(2), &grid);
	if (grid == MPI_COMM_NULL) return grid;
	MPI_Cart_get(grid, dimensions, to, to + 3, to + 6);
	EACH(dimensions) MPI_Cart_shift(grid, i, distance, to + 10 + 2 * i, to + 11 + 2 * i), to[6 + i] += periodic[i] * distance;
	MPI_Cart_rank(grid, to + 6, to + 9), MPI_Cart_coords(grid, to[9], dimensions, to + 20), show("grid");
	kept[pick(dimensions)] |= !IS_OPEN_MPI; /* MPICH 4.0 gives a grid of no dimensions only to the first rank */
	MPI_Cart_sub(grid, kept, &part), MPI_Comm_free(&grid);
	return part;
}

static MPI_Comm some_communicator(void) {
	MPI_Comm made;
	MPI_Request request;
	int salt = pick(99);
	switch (pick(9)) {
	case 0: MPI_Comm_split(comm, (rank + salt) % 5 == 0 ? MPI_UNDEFINED : rank * salt % 3 % 2, -rank * salt % 3, &made); break;
	case 1: MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, -rank, MPI_INFO_NULL, &made); break;
	case 2: MPI_Comm_create(comm, some_group(pick(2)), &made); break;
	case 3: MPI_Comm_create_group(comm, some_group(pick(2)), salt, &made); break;
	case 4: made = some_grid(); break;
	case 5: MPI_Comm_idup(comm, &made, &request), MPI_Wait(&request, IGNORED); break;
	default: MPI_Comm_dup(comm, &made);
	}
	return made;
}

/* Every view tiles the file with no gaps, since what those hold is undefined. */
static MPI_Datatype some_view(void) {
	int grid[2] = {0}, order = pick(2) ? MPI_ORDER_C : MPI_ORDER_FORTRAN, parts[] = {1 + pick(24), 1 + pick(24)};
	MPI_Dims_create(size, 2, grid);
	int sizes[] = {grid[0] * parts[0], grid[1] * parts[1]}, starts[] = {rank / grid[1] * parts[0], rank % grid[1] * parts[1]};
	int ways[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC}, blocks[] = {MPI_DISTRIBUTE_DFLT_DARG, 1 + pick(parts[1])};
	MPI_Datatype view;
	if (pick(2)) MPI_Type_create_subarray(2, sizes, parts, starts, order, MPI_INT, &view);
	else sizes[1] += pick(5), MPI_Type_create_darray(size, rank, 2, sizes, ways, blocks, grid, order, MPI_INT, &view);
	MPI_Type_commit(&view);
	return view;
}

static void files(void) {
	MPI_File f;
	MPI_Status s;
	MPI_Datatype view = some_view();
	MPI_Offset *offsets = (MPI_Offset *)(to + N / 2);
	int first, count, head = size * (size + 1) / 2 * ints * sizeof(int);
	char name[32];
	MPI_Comm_rank(MPI_COMM_WORLD, &first), MPI_Bcast(&first, 1, MPI_INT, 0, comm), sprintf(name, "field-%d", first);
	MPI_Error_class(MPI_File_open(comm, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &f), to + N - 1);
	MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR, MPI_INFO_NULL, &f);
	if (IS_OPEN_MPI) MPI_File_write_ordered(f, FROM, rank + 1, type, &s);
	else MPI_File_write_ordered(f, FROM, (rank + 1) * ints, MPI_INT, &s); /* MPICH 4.0 writes rubbish from some resized datatypes */
	MPI_Get_count(&s, MPI_INT, to + N - 2), MPI_Barrier(comm), MPI_File_get_position_shared(f, offsets), MPI_Barrier(comm);
	MPI_Type_size(view, &count), count /= sizeof(int);
	MPI_File_set_view(f, head, MPI_INT, view, "native", MPI_INFO_NULL);
	MPI_File_write_all(f, from, count, MPI_INT, IGNORED), MPI_File_get_position(f, offsets + 1), MPI_File_get_byte_offset(f, count + 1, offsets + 2);
	MPI_File_write_at_all_begin(f, count, from + 7, 2 * count, MPI_INT), MPI_File_write_at_all_end(f, from + 7, IGNORED);
	MPI_File_close(&f), MPI_File_open(comm, name, MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &f);
	MPI_File_get_size(f, offsets + 3), MPI_File_read_at(f, 0, to, offsets[3], MPI_BYTE, IGNORED);
	MPI_File_set_view(f, head, MPI_INT, view, "native", MPI_INFO_NULL), MPI_File_read_at_all(f, 1, to + N / 4, count, MPI_INT, IGNORED);
	MPI_Barrier(comm), MPI_File_set_size(f, 5), MPI_Barrier(comm), MPI_File_get_size(f, offsets + 4), MPI_File_close(&f), show("file");
}

/* The ranks write short runs over several megabytes, and leave gaps in which the old contents must stay. The read passes the end of the file. */
static void large_file(void) {
	enum { RUN = 111, RUNS = 1000 };
	MPI_File f;
	MPI_Datatype view;
	int stride = 9 * RUN;
	MPI_Comm_size(MPI_COMM_WORLD, &size), MPI_Type_vector(RUNS + 9, RUN, stride, MPI_INT, &view), MPI_Type_commit(&view);
	MPI_File_open(MPI_COMM_WORLD, "large", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &f);
	if (rank == 0) EACH(RUNS) MPI_File_write(f, from + i, stride, MPI_INT, IGNORED);
	MPI_File_sync(f), MPI_Barrier(MPI_COMM_WORLD), MPI_File_set_view(f, rank * RUN * sizeof(int), MPI_INT, view, "native", MPI_INFO_NULL);
	MPI_File_write_at_all(f, 5, from, rank == 1 ? 0 : RUN * RUNS - 9, MPI_INT, IGNORED), MPI_File_sync(f), MPI_Barrier(MPI_COMM_WORLD);
	MPI_File_read_at(f, 3, to, RUN * (RUNS + 2), MPI_INT, IGNORED), memset(to + RUN * RUNS - 3, 0, 3 * RUN * sizeof(int)), show("own runs");
	MPI_File_set_view(f, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
	for (int part = 0; part < 9; part++) MPI_File_read(f, to, RUN * RUNS, MPI_INT, IGNORED), show("large file");
	MPI_File_close(&f);
}

int main(int argc, char **argv) {
	begin(&argc, &argv);
	for (int ranks = 1; ranks <= MOST; ranks++)
		for (int dimensions = 1; dimensions <= 5; dimensions++) {
			int sizes[5] = {0, dimensions > 3 && ranks % 6 == 0 ? 2 : 0};
			MPI_Dims_create(ranks, dimensions, sizes), fprintf(out, "%d is %d %d %d %d %d\n", ranks, sizes[0], sizes[1], sizes[2], sizes[3], sizes[4]);
		}
	large_file();
	EACH(atoi(argv[2])) {
		MPI_Group group;
		begin_round(argv, i);
		if ((comm = some_communicator()) == MPI_COMM_NULL) continue;
		MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size), MPI_Comm_compare(comm, MPI_COMM_WORLD, to + N - 1), MPI_Comm_group(comm, &group), show_group(group);
		pick_type(), collective(), reduction(), messages();
		if (i % 4 == 0) files();
		if (i % 4 == 1) halos();
		MPI_Comm_free(&comm);
	}
	return MPI_Finalize();
}
