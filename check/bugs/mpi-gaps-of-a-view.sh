#!/usr/bin/env bash
# With MPICH, member 2 writes through a view with gaps, and reads a byte of a gap, which is undefined. CONTROL=1 reads one that it wrote.
. check/bugs/preamble/lab.sh
mpicc.mpich -x c -DAT="1${CONTROL:+-1}" -o model - <<'END' || exit 2
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
	MPI_Init(&argc, &argv);
	if (*argv[1] == '2') {
		unsigned char data[8] = "1234";
		MPI_Datatype t;
		MPI_File f;
		MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &f);
		MPI_Type_vector(4, 1, 2, MPI_BYTE, &t), MPI_Type_commit(&t);
		MPI_File_set_view(f, 0, MPI_BYTE, t, "native", MPI_INFO_NULL), MPI_File_write(f, data, 4, MPI_BYTE, MPI_STATUS_IGNORE);
		MPI_File_set_view(f, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL), MPI_File_read_at(f, AT, data, 1, MPI_BYTE, MPI_STATUS_IGNORE), MPI_File_close(&f);
		printf("%d\n", data[0]);
	}
	MPI_Finalize();
}
END
ts exec --jail-only --out "$scratch/runs" -- ./model '{1..2}'; [ -d "$scratch/runs/1" ] || unsure "exec failed"
[ -d "$scratch/runs/2" ] || { echo "ok: member 2 failed"; exit 0; }
got=$(cat "$scratch/runs/2/stdout") want=$(timeout 60 ./model 2) || unsure "it does not run at home"
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
