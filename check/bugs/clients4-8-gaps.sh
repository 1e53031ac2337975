#!/usr/bin/env bash
# With MPICH, member 2 writes through a view with gaps, and reads a byte of a gap, which is undefined. CONTROL=1 reads one that it wrote.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n bash "$0"
ip link set lo up || exit 2
unset TWINSTEP_TOKEN; S=$(mktemp -d); trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$S"' EXIT
mkdir "$S/lab" "$S/home"; export HOME=$S/home XDG_STATE_HOME=$S/state; cd "$S/lab" || exit 2
twinstep init "$S/keys" --nodes 127.0.0.1:$((10000 + RANDOM % 1000 * 10)) >/dev/null 2>&1 || exit 2
twinstep coordinator --config "$S/keys/node-1.conf" --data "$S/node" 2>"$S/node.log" &
TWINSTEP_TOKEN=$(cat "$S/keys/admin.token"); export TWINSTEP_TOKEN
for owner in a b; do
	token=$(twinstep owner add $owner --slots 2 2>/dev/null) || exit 2
	TWINSTEP_TOKEN=$token twinstep worker --name $owner --data "$S/$owner" --slots 2 2>"$S/$owner.log" &
done
ts() { env -i PATH="$PATH" HOME="$HOME" XDG_STATE_HOME="$XDG_STATE_HOME" TWINSTEP_TOKEN="$TWINSTEP_TOKEN" timeout -s KILL 240 twinstep "$@" </dev/null >"$S/log" 2>&1; }
unclear() { cat "$S/log"; echo "cannot tell: $*"; exit 2; }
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
ts exec --jail-only --out "$S/runs" -- ./model '{1..2}'; [ -d "$S/runs/1" ] || unclear "exec failed"
[ -d "$S/runs/2" ] || { echo "ok: member 2 failed"; exit 0; }
got=$(cat "$S/runs/2/stdout") want=$(timeout 60 ./model 2) || unclear "it does not run at home"
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
