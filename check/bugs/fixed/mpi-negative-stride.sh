#!/usr/bin/env bash
# With Open MPI, member 2 asks for the bounds of a vector whose stride is -1 byte. CONTROL=1 makes it -2.
. check/bugs/preamble/lab.sh
mpicc.openmpi -x c -DSTRIDE="-1${CONTROL:+-1}" -o model - <<'END' || exit 2
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
	MPI_Init(&argc, &argv);
	if (*argv[1] == '2') {
		MPI_Datatype t;
		MPI_Aint lower, extent;
		MPI_Type_vector(2, 3, STRIDE, MPI_CHAR, &t), MPI_Type_get_extent(t, &lower, &extent);
		printf("%ld %ld\n", (long)lower, (long)extent);
	}
	MPI_Finalize();
}
END
ts exec --jail-only --out "$scratch/runs" -- ./model '{1..2}'; [ -d "$scratch/runs/1" ] || unsure "exec failed"
[ -d "$scratch/runs/2" ] || { echo "ok: member 2 failed"; exit 0; }
got=$(cat "$scratch/runs/2/stdout") want=$(timeout ${patience:-60} ./model 2) || unsure "it does not run at home"
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
