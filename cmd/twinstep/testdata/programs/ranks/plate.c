/* "plate HEAT STEPS [WAY]" lets heat spread over a plate that is split among the ranks, and writes it with MPI-IO.
 * With "sums" it also writes sums whose last digits depend on their order. With "abort" or "window", rank 1 does that. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { N = 256 };
static double t[N + 2][N + 2], next[N][N], sums[N][N];

int main(int argc, char **argv) {
	int rank, size, grid[2] = {0}, place[2], north, south, west, east;
	const char *way = argc > 3 ? argv[3] : "";
	MPI_Comm comm;
	MPI_Datatype column, view;
	MPI_Request r[4];
	MPI_File file;
	MPI_Init(&argc, &argv), MPI_Comm_size(MPI_COMM_WORLD, &size), MPI_Dims_create(size, 2, grid);
	MPI_Cart_create(MPI_COMM_WORLD, 2, grid, (int[]){0, 1}, 0, &comm), MPI_Comm_rank(comm, &rank), MPI_Cart_coords(comm, rank, 2, place);
	MPI_Cart_shift(comm, 0, 1, &north, &south), MPI_Cart_shift(comm, 1, 1, &west, &east);
	MPI_Type_vector(N, 1, N + 2, MPI_DOUBLE, &column), MPI_Type_commit(&column);
	if (rank == 1 && !strcmp(way, "abort")) MPI_Abort(comm, 7);
	if (rank == 1 && !strcmp(way, "window")) MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comm, &(void *){0}, &(MPI_Win){0});
	for (int i = 0; i < N * N; i++) t[1 + i / N][1 + i % N] = atof(argv[1]) * ((i + rank) % 37);
	for (int step = 0; step < atoi(argv[2]); step++) {
		MPI_Irecv(&t[1][0], 1, column, west, 0, comm, r), MPI_Irecv(&t[1][N + 1], 1, column, east, 1, comm, r + 1);
		MPI_Isend(&t[1][N], 1, column, east, 0, comm, r + 2), MPI_Isend(&t[1][1], 1, column, west, 1, comm, r + 3), MPI_Waitall(4, r, (MPI_Status[4]){0});
		MPI_Sendrecv(t[1], N + 2, MPI_DOUBLE, north, 2, t[N + 1], N + 2, MPI_DOUBLE, south, 2, comm, MPI_STATUS_IGNORE);
		MPI_Sendrecv(t[N], N + 2, MPI_DOUBLE, south, 3, t[0], N + 2, MPI_DOUBLE, north, 3, comm, MPI_STATUS_IGNORE);
		for (int sweep = 0; sweep < 50; sweep++) {
			for (int y = 1; y <= N; y++)
				for (int x = 1; x <= N; x++) next[y - 1][x - 1] = 0.2 * (t[y][x] + t[y - 1][x] + t[y + 1][x] + t[y][x - 1] + t[y][x + 1]);
			for (int y = 1; y <= N; y++) memcpy(&t[y][1], next[y - 1], sizeof *next);
		}
	}
	MPI_Type_create_subarray(2, (int[]){grid[0] * N, grid[1] * N}, (int[]){N, N}, (int[]){place[0] * N, place[1] * N}, MPI_ORDER_C, MPI_DOUBLE, &view), MPI_Type_commit(&view);
	MPI_File_open(comm, "plate.bin", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
	MPI_File_set_view(file, 0, MPI_DOUBLE, view, "native", MPI_INFO_NULL), MPI_File_write_all(file, next, N * N, MPI_DOUBLE, MPI_STATUS_IGNORE), MPI_File_close(&file);
	if (!strcmp(way, "sums")) MPI_Reduce(next, sums, N * N, MPI_DOUBLE, MPI_SUM, size - 1, comm), MPI_Scan(next, sums, N, MPI_DOUBLE, MPI_SUM, comm);
	if (!strcmp(way, "sums") && rank == size - 1) fwrite(sums, sizeof sums, 1, fopen("sums.bin", "w"));
	printf("rank %d of %d has %.17g\n", rank, size, t[1][1]);
	return MPI_Finalize();
}
