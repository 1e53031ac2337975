#!/usr/bin/env bash
# With Open MPI, member 2 sends two of an hvector whose stride is not aligned, and member 3 appends after a read that passed the file's end. CONTROL=1 aligns the stride, and stops at the end.
. check/bugs/preamble/lab.sh
mpicc.openmpi -x c ${CONTROL:+-DCONTROL} -o model - <<'END' || exit 2
#include <mpi.h>
#include <stdio.h>
#ifdef CONTROL
enum { STRIDE = 16, READ = 5 };
#else
enum { STRIDE = 12, READ = 8 };
#endif
int main(int argc, char **argv) {
	unsigned char from[64], to[32] = {0};
	MPI_Init(&argc, &argv);
	for (int i = 0; i < 64; i++) from[i] = i;
	if (argv[1][0] == '2') {
		MPI_Datatype t;
		MPI_Type_create_hvector(2, 1, STRIDE, MPI_DOUBLE, &t), MPI_Type_commit(&t);
		MPI_Sendrecv(from, 2, t, 0, 0, to, 4, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
		printf("%d %d %d %d\n", to[0], to[8], to[16], to[24]);
	}
	if (argv[1][0] == '3') {
		MPI_File f;
		MPI_Offset size;
		MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &f);
		MPI_File_write_at(f, 0, from, 5, MPI_BYTE, MPI_STATUS_IGNORE), MPI_File_read(f, to, READ, MPI_BYTE, MPI_STATUS_IGNORE);
		MPI_File_write(f, from, 2, MPI_BYTE, MPI_STATUS_IGNORE), MPI_File_get_size(f, &size), MPI_File_close(&f);
		printf("%lld bytes\n", size);
	}
	MPI_Finalize();
}
END
ts exec --jail-only --out "$scratch/runs" -- ./model '{1..3}'; [ -d "$scratch/runs/1" ] || unsure "exec failed"
wrong=
for m in 2 3; do
	[ -d "$scratch/runs/$m" ] || continue # it failed by name
	got=$(cat "$scratch/runs/$m/stdout") want=$(timeout ${patience:-60} ./model $m) || exit 2
	[ "$got" = "$want" ] || wrong="$wrong member $m gave '$got' for '$want';"
done
[ -z "$wrong" ] || { echo "BUG:$wrong"; exit 1; }
echo "ok: as at home, or failed by name"
