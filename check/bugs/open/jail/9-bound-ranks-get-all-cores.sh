#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# A model with MPI and OpenMP has a random stream for each thread. Open MPI binds each of two ranks to one core, so at home each starts few threads.
# The compared member itself must equal a native run, or be refused. With CONTROL=1 mpirun gets --bind-to none. Needs Open MPI, and 4 cores.
[ "$(nproc)" -ge 4 ] || unsure "too few cores"
. "$here/common.bash"
mpicc.openmpi -O2 -fopenmp -o model -xc - <<'END' || unsure "no Open MPI"
#include <mpi.h>
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **arg) {
	int rank, beached = 0;
	MPI_Init(&count, &arg), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#pragma omp parallel reduction(+ : beached)
	{
		unsigned seed = atoi(arg[1]) * 100000 + rank * 1000 + omp_get_thread_num();
#pragma omp for schedule(static)
		for (int drifter = 0; drifter < 1000; drifter++) {
			int x = 0;
			for (int t = 0; t < 400; t++) x += rand_r(&seed) % 3 - 1;
			beached += x > 30;
		}
	}
	MPI_Allreduce(MPI_IN_PLACE, &beached, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
	if (rank == 0) printf("%d of 2000 drifters beached, with %d threads a rank\n", beached, omp_get_max_threads());
	MPI_Finalize();
}
END
binding=; [ "${CONTROL:-0}" = 0 ] || binding='--bind-to none'
native 1 mpirun.openmpi $binding -np 2 ./model 1
lab --cores 1 -- mpirun.openmpi $binding -np 2 ./model '{1..2}'
same 1 stdout
