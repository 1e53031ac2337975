#!/usr/bin/env bash
# With Open MPI, member 2 counts the bytes of a collective read that passes the file's end. CONTROL=1 stops at the end.
. check/bugs/preamble/lab.sh
mpicc.openmpi -x c -DREAD="8${CONTROL:+-3}" -o model - <<'END' || exit 2
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
	MPI_Init(&argc, &argv);
	if (*argv[1] == '2') {
		char data[8] = "12345";
		int count;
		MPI_Status status;
		MPI_File f;
		MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &f);
		MPI_File_write_at(f, 0, data, 5, MPI_BYTE, MPI_STATUS_IGNORE), MPI_File_read_all(f, data, READ, MPI_BYTE, &status);
		MPI_Get_count(&status, MPI_BYTE, &count), MPI_File_close(&f);
		printf("%d bytes\n", count);
	}
	MPI_Finalize();
}
END
ts exec --jail-only --out "$scratch/runs" -- ./model '{1..2}'; [ -d "$scratch/runs/1" ] || unsure "exec failed"
[ -d "$scratch/runs/2" ] || { echo "ok: member 2 failed"; exit 0; }
got=$(cat "$scratch/runs/2/stdout") want=$(timeout 60 ./model 2) || unsure "it does not run at home"
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
