/* ring: ranks of MPI pass a value round, and each stirs it into a field of its own. The output depends on every bit of every field.
 *
 *   mpirun -np N ring SEED STEPS [stuck | lacking | stray]
 *
 * Rank 0 takes one message from each of the others in whatever order they come, and adds them up. Each rank writes a file as it goes.
 * Half way, "stuck" waits for ever, "lacking" opens a window, and "stray" sends to a rank that is not there.
 */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CELLS = 1 << 17, SWEEPS = 8 };

int main(int argc, char **argv) {
	int rank, size, steps = atoi(argv[2]);
	char name[32];
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &size);
	sprintf(name, "rank%d.txt", rank);
	FILE *history = fopen(name, "w");
	uint64_t *field = calloc(CELLS, sizeof *field), carry = atol(argv[1]) + rank, other;
	for (int step = 1; step <= steps; step++) {
		for (int i = 0; i < (SWEEPS + (step + rank) % 3) * CELLS; i++)
			field[i % CELLS] = carry = (carry ^ carry >> 29) * 6364136223846793005u + field[i % CELLS] + 1;
		MPI_Sendrecv(&carry, 1, MPI_UINT64_T, (rank + 1) % size, 0, &other, 1, MPI_UINT64_T, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
		carry += 3 * other;
		if (step % 4 == 0 && rank)
			MPI_Send(&carry, 1, MPI_UINT64_T, 0, step, MPI_COMM_WORLD);
		for (int n = 1; step % 4 == 0 && !rank && n < size; n++) {
			MPI_Recv(&other, 1, MPI_UINT64_T, MPI_ANY_SOURCE, step, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
			carry += other;
		}
		if (step % 16 == 0)
			fprintf(history, "%d %016llx\n", step, (unsigned long long)carry), fflush(history);
		if (argc > 3 && step == steps / 2) {
			MPI_Win window;
			if (!strcmp(argv[3], "stuck"))
				MPI_Recv(&other, 1, MPI_UINT64_T, (rank + 1) % size, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
			else if (!strcmp(argv[3], "lacking"))
				MPI_Win_allocate_shared(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &(void *){0}, &window);
			else
				MPI_Send(&carry, 1, MPI_UINT64_T, size + 5, 1, MPI_COMM_WORLD);
		}
	}
	MPI_Allreduce(&carry, &other, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
	if (!rank)
		printf("%016llx\n", (unsigned long long)other);
	fclose(history);
	return MPI_Finalize();
}
