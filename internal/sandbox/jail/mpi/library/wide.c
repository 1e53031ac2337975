/* The calls of MPI 4 whose counts have 64 bits, which mpi4py makes whenever the library has them. Each is the plain call, if its counts fit that.
 * As in fortran.c, a letter describes each argument:
 *
 *   .  as it is          n  a count          o  a count that the call returns          c  the communicator
 *   a  an array with a count for each peer   r  the same, which only the root gives. The root comes before the communicator.
 *   l  an array with a count for each rank of the local group */
#include "library.h"

#if MPI_VERSION >= 4
enum { MAX_ARGUMENTS = 13 };

static int narrowed(const char *name, MPI_Count count) {
	if (count != (int)count) stop("the program gave %s a count of %lld, and this MPI takes none above 2^31", name, (long long)count);
	return count;
}

static int call_narrow(const char *name, int (*function)(), const char *letters, const long given[]) {
	long a[MAX_ARGUMENTS] = {0};
	int narrow[MAX_ARGUMENTS][MAX_RANKS], count = strlen(letters), comm_at = strcspn(letters, "c");
	const struct communicator *c = comm_at < count ? communicator(given[comm_at]) : NULL;
	EACH(count) {
		bool is_array = letters[i] == 'a' || letters[i] == 'l' || (letters[i] == 'r' && peers_of_root(given[comm_at - 1], given[comm_at]) == EVERYBODY);
		if (is_array && i < 3 && (void *)given[0] == MPI_IN_PLACE && letters[1] == 'a') is_array = false; /* which may then be anything */
		for (int rank = 0; is_array && rank < (letters[i] == 'l' ? c->group.size : peer_count(c)); rank++) narrow[i][rank] = narrowed(name, ((MPI_Count *)given[i])[rank]);
		a[i] = letters[i] == 'n' && (i == 0 || (void *)given[i - 1] != MPI_IN_PLACE) ? narrowed(name, given[i]) : is_array || letters[i] == 'o' ? (long)narrow[i] : given[i];
	}
	int result = function(a[0], a[1], a[2], a[3], a[4], a[5], a[6], a[7], a[8], a[9], a[10], a[11], a[12]);
	EACH(count) if (letters[i] == 'o') *(MPI_Count *)given[i] = narrow[i][0];
	return result;
}

#define WIDE(Name, letters) \
	int wide_##Name(long, long, long, long, long, long, long, long, long, long, long, long, long) __asm__("MPI_" #Name "_c"); \
	int wide_##Name(long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long k, long l, long m) { \
		return call_narrow("MPI_" #Name "_c", (int (*)())MPI_##Name, letters, (long[]){a, b, c, d, e, f, g, h, i, j, k, l, m}); \
	}
#define WITH_REQUEST(Name, name, letters) WIDE(Name, letters) WIDE(I##name, letters ".")
#define SEND(Name, name) WITH_REQUEST(Name, name, ".n...c") WIDE(Name##_init, ".n...c.")
#define ACCESS(Name, name, letters) WIDE(Name, letters) WIDE(R##name, letters ".")
#define MOVE(name, letters) WIDE(File_##name, letters) WIDE(File_i##name, letters)
#define EVERY_MOVE(verb) MOVE(verb, "..n..") MOVE(verb##_all, "..n..") MOVE(verb##_at, "...n..") MOVE(verb##_at_all, "...n..") WIDE(File_##verb##_ordered, "..n..")

SEND(Send, send) SEND(Bsend, bsend) SEND(Rsend, rsend) SEND(Ssend, ssend)
WIDE(Recv, ".n...c.") WIDE(Irecv, ".n...c.") WIDE(Recv_init, ".n...c.") WIDE(Mrecv, ".n...") WIDE(Imrecv, ".n...")
WIDE(Sendrecv, ".n....n...c.") WIDE(Sendrecv_replace, ".n.....c.") WIDE(Get_count, "..o")
WITH_REQUEST(Bcast, bcast, ".n..c") WITH_REQUEST(Gather, gather, ".n..n..c") WITH_REQUEST(Scatter, scatter, ".n..n..c")
WITH_REQUEST(Allgather, allgather, ".n..n.c") WITH_REQUEST(Alltoall, alltoall, ".n..n.c") WITH_REQUEST(Gatherv, gatherv, ".n..rr..c")
WITH_REQUEST(Scatterv, scatterv, ".rr..n..c") WITH_REQUEST(Allgatherv, allgatherv, ".n..aa.c") WITH_REQUEST(Alltoallv, alltoallv, ".aa..aa.c")
WITH_REQUEST(Alltoallw, alltoallw, ".aa..aa.c") WITH_REQUEST(Reduce, reduce, "..n...c") WITH_REQUEST(Allreduce, allreduce, "..n..c")
WITH_REQUEST(Scan, scan, "..n..c") WITH_REQUEST(Exscan, exscan, "..n..c") WITH_REQUEST(Reduce_scatter_block, reduce_scatter_block, "..n..c")
WITH_REQUEST(Reduce_scatter, reduce_scatter, "..l..c") WIDE(Reduce_local, "..n..") EVERY_MOVE(read) EVERY_MOVE(write)
ACCESS(Put, put, ".n...n..") ACCESS(Get, get, ".n...n..") ACCESS(Accumulate, accumulate, ".n...n...") ACCESS(Get_accumulate, get_accumulate, ".n..n...n...")
WIDE(Win_create, "..n...") WIDE(Win_allocate, ".n....") WIDE(Win_allocate_shared, ".n....") WIDE(Win_shared_query, "...o.")
WIDE(Type_contiguous, "n..") WIDE(Type_vector, "nnn..") WIDE(Type_create_hvector, "nn...") WIDE(Type_create_resized, "....")
WIDE(Type_get_extent, "...") WIDE(Type_get_true_extent, "...")

CALL(Type_size_c, (MPI_Datatype type, MPI_Count *size), MPI_Type_size_x(type, size))
CALL(Get_elements_c, (const MPI_Status *status, MPI_Datatype type, MPI_Count *count), MPI_Get_elements_x(status, type, count))
CALL(Type_create_subarray_c, (int n, const MPI_Count sizes[], const MPI_Count parts[], const MPI_Count starts[], int order, MPI_Datatype old, MPI_Datatype *to),
	int narrow[3][n];
	EACH(n) narrow[0][i] = narrowed(__func__, sizes[i]), narrow[1][i] = narrowed(__func__, parts[i]), narrow[2][i] = narrowed(__func__, starts[i]);
	MPI_Type_create_subarray(n, narrow[0], narrow[1], narrow[2], order, old, to))
#endif
