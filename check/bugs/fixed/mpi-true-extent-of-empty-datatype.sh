#!/usr/bin/env bash
# Member 2 asks MPICH for the true extent of a struct whose last part is an empty datatype. CONTROL=1 gives that part data.
. check/bugs/preamble/lab.sh
mpicc.mpich -x c -DLENGTH=${CONTROL:-0} -o model - <<'END' || exit 2
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
	MPI_Datatype part, whole;
	MPI_Aint lower, extent;
	MPI_Init(&argc, &argv);
	MPI_Type_create_hindexed(1, (int[]){LENGTH}, (MPI_Aint[]){0}, MPI_INT, &part);
	MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 64}, (MPI_Datatype[]){MPI_DOUBLE, part}, &whole);
	MPI_Type_get_true_extent(whole, &lower, &extent);
	if (*argv[1] == '2') printf("%ld\n", (long)extent);
	MPI_Finalize();
}
END
ts exec --jail-only --out "$scratch/runs" -- ./model '{1..2}' || unsure "exec failed"
got=$(cat "$scratch/runs/2/stdout") want=$(./model 2) || unsure "it does not run at home"
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
