#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# In member 2 a rank calls MPI_Abort. Open MPI then sends the other SIGTERM, whose handler saves a restart, and the script goes on from that.
# With CONTROL=1 no member aborts. Needs Open MPI.
. "$here/common.bash"
mpicc.openmpi -O2 -DCONTROL=${CONTROL:-0} -o model -xc - <<'END' || unsure "no Open MPI"
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <unistd.h>
static void save(int number) { if (write(creat("restart", 0644), "day 10\n", 7), number) _exit(0); }
int main(int count, char **arg) {
	int rank;
	MPI_Init(&count, &arg), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	if (rank == 0) signal(SIGTERM, save);
	MPI_Barrier(MPI_COMM_WORLD);
	if (!CONTROL && rank == 1 && *arg[1] == '2') MPI_Abort(MPI_COMM_WORLD, 7);
	MPI_Barrier(MPI_COMM_WORLD);
	if (rank == 0) save(0);
	MPI_Finalize();
}
END
echo 'echo day 0 >restart; mpirun.openmpi --oversubscribe --bind-to none -np 2 ./model $1 2>/dev/null; cat restart' >run.sh
native 2 bash run.sh 2
lab --cores 1 -- bash run.sh '{1..2}'
same 2 stdout
