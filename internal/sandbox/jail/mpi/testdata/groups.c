/* Random calls on intercommunicators. */
#include "random.h"

/* Of two groups, ours is the side 0 or 1. All ranks of both pick the same numbers. */
static int side, sizes[2], remote;

static void show_group(MPI_Group g) {
	MPI_Group world;
	int ranks[MOST], n;
	EACH(MOST) ranks[i] = i;
	MPI_Comm_group(MPI_COMM_WORLD, &world), MPI_Group_size(g, &n), MPI_Group_translate_ranks(g, n, ranks, world, ranks + MOST / 2);
	EACH(n) fprintf(out, "%d ", ranks[MOST / 2 + i]);
	fprintf(out, "are a group\n"), MPI_Group_free(&g), MPI_Group_free(&world);
}

static void use(MPI_Comm made) {
	MPI_Group g;
	MPI_Comm_compare(comm, made, to), MPI_Comm_test_inter(comm = made, to + 1), MPI_Topo_test(comm, to + 2);
	MPI_Comm_rank(comm, &rank), MPI_Comm_size(comm, &size), MPI_Comm_remote_size(comm, &remote), sizes[side] = size, sizes[!side] = remote;
	MPI_Comm_group(comm, &g), show_group(g), MPI_Comm_remote_group(comm, &g), show_group(g), show("intercommunicator");
}

/* The ranks are shuffled, and some may be in neither group. A receive of any message on the bridge must not take those of the leaders. */
static MPI_Comm connect_groups(void) {
	int order[MOST], first = 1 + pick(size - 1), second = 1 + pick(size - first), leaders[] = {pick(first), pick(second)}, tag = pick(99), place = 0;
	MPI_Comm local, made;
	EACH(size) {
		int other = pick(i + 1);
		order[i] = order[other], order[other] = i;
	}
	while (order[place] != rank) place++;
	MPI_Comm_split(comm, place < first + second ? side = place >= first : MPI_UNDEFINED, place, &local);
	if (local == MPI_COMM_NULL) return local;
	MPI_Intercomm_create(local, leaders[side], comm, order[side ? leaders[0] : first + leaders[1]], tag, &made), MPI_Comm_free(&local);
	return made;
}

static MPI_Comm derived(void) {
	MPI_Comm made;
	MPI_Group all, some;
	MPI_Request request;
	int salt = pick(99), kept[] = {1 + pick(sizes[0]), 1 + pick(sizes[1])};
	switch (pick(5)) {
	case 0: /* MPICH 4.0 hangs later if the first rank of a group stays out. */
		MPI_Comm_split(comm, (rank + salt + side) % 5 == 0 && (rank > 0 || IS_OPEN_MPI) ? MPI_UNDEFINED : rank * salt % 3 % 2, -rank * salt % 3, &made);
		break;
	case 1: /* Open MPI 4.1 does not tell the remote group of a new order. */
		MPI_Comm_group(comm, &all), MPI_Group_range_incl(all, 1, (int[][3]){{0, kept[side] - 1, 1}, {kept[side] - 1, 0, -1}} + !IS_OPEN_MPI, &some);
		MPI_Comm_create(comm, some, &made);
		break;
	case 2: MPI_Comm_idup(comm, &made, &request), MPI_Wait(&request, IGNORED); break;
	default: MPI_Comm_dup(comm, &made);
	}
	return made;
}

static void merge(void) {
	MPI_Comm merged;
	MPI_Group g;
	int highs[] = {pick(2), pick(2)};
	MPI_Intercomm_merge(comm, highs[side], &merged), MPI_Comm_test_inter(merged, to + N - 1), MPI_Comm_group(merged, &g), show_group(g);
	MPI_Allgather(from, 2, MPI_INT, to, 2, MPI_INT, merged), MPI_Comm_free(&merged), show("merged %d %d", highs[0], highs[1]);
}

static int pick_root(void) {
	int root_side = pick(2), root = pick(sizes[root_side]);
	return side != root_side ? root : rank == root ? MPI_ROOT : MPI_PROC_NULL;
}

static void collective(void) {
	int n = pick(4), root = pick_root(), counts[MOST], at[MOST], pairs[MOST], pair_ints[MOST], plain_at[MOST], bytes_at[MOST], plain_bytes_at[MOST];
	MPI_Datatype types[MOST], plain_types[MOST];
	EACH(MOST / 4) {
		counts[i] = pick(4), at[i] = 4 * (remote - 1 - i) + pick(2), pairs[i] = (rank * i + n) % 4, pair_ints[i] = pairs[i] * ints, plain_at[i] = 3 * i * ints;
		bytes_at[i] = at[i] * span * sizeof(int), plain_bytes_at[i] = plain_at[i] * sizeof(int), types[i] = type, plain_types[i] = MPI_INT;
	}
	switch (pick(12)) {
	case 0: EITHER(Bcast, bcast, root == MPI_ROOT ? FROM : TO, n, type, root); break;
	case 1: EITHER(Gather, gather, FROM, n * ints, MPI_INT, TO, n, type, root); break;
	case 2: EITHER(Gatherv, gatherv, FROM, counts[rank] * ints, MPI_INT, TO, counts, at, type, root); break;
	case 3: EITHER(Scatter, scatter, FROM, n, type, TO, n * ints, MPI_INT, root); break;
	case 4: /* Open MPI 4.1 fails if the two groups give different datatypes. */
		EITHER(Scatterv, scatterv, FROM, counts, at, type, TO, counts[rank] * (IS_OPEN_MPI ? 1 : ints), IS_OPEN_MPI ? type : MPI_INT, root);
		break;
	case 5: EITHER(Allgather, allgather, FROM, (n + side) * ints, MPI_INT, TO, n + !side, type); break;
	case 6: EITHER(Allgatherv, allgatherv, FROM, counts[rank], type, TO, counts, at, type); break;
	case 7: EITHER(Alltoall, alltoall, FROM, n + side, type, TO, (n + !side) * ints, MPI_INT); break;
	case 8: EITHER(Alltoallv, alltoallv, FROM, pairs, at, type, TO, pair_ints, plain_at, MPI_INT); break;
	case 9: MPI_Alltoallw(FROM, pair_ints, plain_bytes_at, plain_types, TO, pairs, bytes_at, types, comm), show("alltoallw"); break;
	case 10: EITHER(Bcast, bcast, root == MPI_ROOT ? from : to, N, MPI_INT, root); break;
	case 11: MPI_Barrier(comm);
	}
}

static void reduction(void) {
	MPI_Op ops[] = {MPI_SUM, MPI_MAX, MPI_BXOR, MPI_LAND}, op = ops[pick(4)];
	int root = pick_root(), n = pick(3) ? 1 + pick(5) : 9000, total = sizes[0] * sizes[1] * (1 + pick(3)), counts[MOST];
	EACH(size) counts[i] = total * (i + 1) * (i + 1) / (size * size) - total * i * i / (size * size);
	switch (pick(4)) {
	case 0: EITHER(Reduce, reduce, from, to, n, MPI_INT, op, root); break;
	case 1: EITHER(Allreduce, allreduce, from, to, n, MPI_INT, op); break;
	case 2: EITHER(Reduce_scatter, reduce_scatter, from, to, counts, MPI_INT, op); break;
	case 3: EITHER(Reduce_scatter_block, reduce_scatter_block, from, to, total / size, MPI_INT, op);
	}
}

/* Each sends to all of the other group, which finds the messages by probes, as the servers of XIOS do. */
static void messages(void) {
	int n = 1 + pick(3), tag = pick(99), way = pick(3), is_synchronous = pick(2), counts[MOST];
	MPI_Request requests[MOST];
	EACH(remote) (is_synchronous ? MPI_Issend : MPI_Isend)(FROM + i, n + rank % 2, type, i, tag + rank, comm, requests + i);
	EACH(remote) {
		MPI_Status s;
		MPI_Message message;
		for (int found = way == 0; !found;) way == 1 ? MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &found, &s) : MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &found, &message, &s);
		if (way == 0) MPI_Probe(i, MPI_ANY_TAG, comm, &s);
		int *place = TO + s.MPI_SOURCE * (N / 16);
		way == 2 ? MPI_Mrecv(place, n + 1, type, &message, &s) : MPI_Recv(place, n + 1, type, s.MPI_SOURCE, s.MPI_TAG, comm, &s);
		MPI_Get_count(&s, type, counts + s.MPI_SOURCE), counts[s.MPI_SOURCE] += 100 * s.MPI_TAG;
	}
	EACH(remote) MPI_Wait(requests + i, IGNORED);
	EACH(remote) fprintf(out, "%d from %d\n", counts[i], i);
	show("messages %d", way);
}

int main(int argc, char **argv) {
	begin(&argc, &argv);
	EACH(atoi(argv[2])) {
		begin_round(argv, i);
		MPI_Comm first = connect_groups(), second;
		if (first == MPI_COMM_NULL) continue;
		use(first);
		if ((second = derived()) != MPI_COMM_NULL) use(second), pick_type(), collective(), reduction(), messages(), collective(), merge(), MPI_Comm_free(&second);
		MPI_Comm_free(&first);
	}
	return MPI_Finalize();
}
