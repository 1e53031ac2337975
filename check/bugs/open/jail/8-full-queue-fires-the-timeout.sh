#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Under `timeout 1h`, two ranks post a field of N MiB with MPI_Isend, meet at a barrier, and receive. Member 40 takes a second at home.
# Its arrays fit the job's memory, and its queues do not. It must fail by name, or be right. With CONTROL=1 there is no timeout. Needs Open MPI.
. "$here/common.bash"
mpicc.openmpi -O2 -o model -xc - <<'END' || unsure "no Open MPI"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **arg) {
	int rank, n = atoi(arg[1]) << 17;
	double *ours = calloc(n, 8), *theirs = calloc(n, 8);
	MPI_Request sent;
	MPI_Init(&count, &arg), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	for (int day = 1; day <= 30; day++) {
		if (day % 10 == 0) {
			MPI_Isend(ours, n, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, &sent), MPI_Barrier(MPI_COMM_WORLD);
			MPI_Recv(theirs, n, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), MPI_Wait(&sent, MPI_STATUS_IGNORE);
		}
		if (rank == 0) printf("day %d\n", day);
	}
	MPI_Finalize();
}
END
guard='timeout 1h'; [ "${CONTROL:-0}" = 0 ] || guard=
cat >run.sh <<END
#!/bin/bash
$guard mpirun.openmpi --oversubscribe --bind-to none -np 2 ./model \$1 >log
tail -1 log >result
END
chmod +x run.sh
native 40 ./run.sh 40
lab --cores 1 --memory-mib 240 -- ./run.sh '{1,40}'
same 40 result
