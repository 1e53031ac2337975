/* Random datatypes. Each rank picks the same numbers. */
#include <mpi.h>
#include <stdlib.h>

static unsigned seed = 1;
static int pick(int n) { return rand_r(&seed) % n; }

/* Every kind of constructor, nested. No element is used twice, so the result can be received too. */
static MPI_Datatype some_type(int depth) {
	if (depth == 0) return MPI_INT;
	MPI_Datatype old = some_type(depth - 1), made;
	MPI_Aint lower, extent;
	MPI_Type_get_extent(old, &lower, &extent);
	int lengths[] = {1 + pick(2), 1 + pick(2)}, at[] = {3 + pick(2), pick(2)};
	MPI_Aint bytes[] = {at[0] * extent, at[1] * extent};
	switch (pick(11)) {
	case 0: MPI_Type_contiguous(lengths[0], old, &made); break;
	case 1: MPI_Type_vector(2, lengths[0], at[0], old, &made); break;
	case 2: MPI_Type_create_hvector(2, lengths[0], bytes[0], old, &made); break;
	case 3: MPI_Type_indexed(2, lengths, at, old, &made); break;
	case 4: MPI_Type_create_hindexed(2, lengths, bytes, old, &made); break;
	case 5: MPI_Type_create_indexed_block(2, lengths[0], at, old, &made); break;
	case 6: MPI_Type_create_hindexed_block(2, lengths[0], bytes, old, &made); break;
	case 7: MPI_Type_create_struct(2, lengths, bytes, (MPI_Datatype[]){old, old}, &made); break;
	case 8: MPI_Type_create_resized(old, lower - 4 * pick(2), extent + 8, &made); break;
	case 9: MPI_Type_dup(old, &made); break;
	default: MPI_Type_create_subarray(2, (int[]){3, 2}, (int[]){2, 1}, (int[]){pick(2), 1}, pick(2) ? MPI_ORDER_C : MPI_ORDER_FORTRAN, old, &made);
	}
	if (old != MPI_INT) MPI_Type_free(&old);
	return made;
}
