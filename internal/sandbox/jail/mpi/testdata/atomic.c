/* In atomic mode, no rank sees half of what another writes through a view with gaps. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { N = 2000 };

int main(int argc, char **argv) {
	int rank, record[N], torn = 0;
	char name[32];
	MPI_File f;
	MPI_Datatype view;
	MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Type_vector(N, 1, 2, MPI_INT, &view), MPI_Type_commit(&view);
	MPI_File_open(MPI_COMM_WORLD, "records", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &f);
	MPI_File_set_view(f, 0, MPI_INT, view, "native", MPI_INFO_NULL), MPI_File_set_atomicity(f, 1);
	for (int round = 0; round < 50; round++) {
		for (int i = 0; i < N; i++) record[i] = round;
		if (rank == 0) MPI_File_write_at(f, 0, record, N, MPI_INT, MPI_STATUS_IGNORE);
		for (int i = 0; i < 5 && rank > 0 && round > 0; i++)
			MPI_File_read_at(f, 0, record, N, MPI_INT, MPI_STATUS_IGNORE), torn |= memcmp(record, record + 1, sizeof record - sizeof *record);
		MPI_Barrier(MPI_COMM_WORLD);
	}
	sprintf(name, "rank-%d", rank), fputs(torn ? "torn\n" : "whole\n", fopen(name, "w"));
	MPI_File_close(&f), MPI_Finalize();
}
