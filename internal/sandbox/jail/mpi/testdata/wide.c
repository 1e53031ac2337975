/* Uses each way in which a call with counts of 64 bits is made a plain one. It needs three ranks. */
#include <mpi.h>
#include <stdio.h>

#define W MPI_COMM_WORLD

int main(int argc, char **argv) {
	int rank, from[9], to[6][9] = {0};
	char name[32];
	MPI_Init(&argc, &argv), MPI_Comm_rank(W, &rank);
	for (int i = 0; i < 9; i++) to[2][i] = from[i] = 10 * rank + i;
#if MPI_VERSION >= 4
	MPI_Count counts[] = {1, 3, 2}, twos[] = {2, 2, 2}, got = -1;
	MPI_Aint at[] = {6, 0, 3};
	MPI_Status status;
	MPI_Sendrecv_c(from, counts[rank], MPI_INT, (rank + 1) % 3, 1, to[0], 9, MPI_INT, MPI_ANY_SOURCE, 1, W, &status);
	MPI_Get_count_c(&status, MPI_INT, &got), to[5][0] = got, to[5][1] = got >> 32;
	MPI_Gatherv_c(from, counts[rank], MPI_INT, to[1], rank == 1 ? counts : NULL, rank == 1 ? at : NULL, MPI_INT, 1, W);
	MPI_Alltoallv_c(MPI_IN_PLACE, NULL, NULL, MPI_INT, to[2], twos, at, MPI_INT, W);
	MPI_Alltoallv_c(from, twos, at, MPI_INT, to[3], twos, at, MPI_INT, W), MPI_Reduce_scatter_c(from, to[4], counts, MPI_INT, MPI_SUM, W);
#endif
	sprintf(name, "rank-%d", rank);
	FILE *out = fopen(name, "w");
	for (int i = 0; i < 54; i++) fprintf(out, "%d\n", to[i / 9][i % 9]);
	return MPI_Finalize();
}
