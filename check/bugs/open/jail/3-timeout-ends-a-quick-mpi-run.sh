#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A script gives mpirun 8 s, and then keeps the last checkpoint. The model looks for a message in each time step.
# At home 1,200,000 steps take about a second, so the job must reach its last step too. With CONTROL=1 there is no timeout. Needs Open MPI.
. "$here/common.bash"
mpicc.openmpi -O2 -o model -xc - <<'END' || unsure "no Open MPI"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **arg) {
	int rank, has_come;
	MPI_Init(&count, &arg), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	for (long step = 1, last = atol(arg[1]); step <= last; step++) {
		MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
		if (rank == 0 && step % 1000 == 0) {
			FILE *f = fopen("checkpoints", "a");
			fprintf(f, "step %ld\n", step), fclose(f);
		}
	}
	MPI_Finalize();
}
END
guard='timeout 8'; [ "${CONTROL:-0}" = 0 ] || guard=
cat >run.sh <<END
#!/bin/bash
$guard mpirun.openmpi --oversubscribe --bind-to none -np 2 ./model \$1
tail -1 checkpoints >result
END
chmod +x run.sh
native 1200000 ./run.sh 1200000
grep -qx 'step 1200000' ../native/1200000/result || unsure "this machine is too slow"
lab --cores 1 -- ./run.sh '{1000,1200000}'
same 1200000 result
