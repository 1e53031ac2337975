#!/usr/bin/env bash
# Member 2 asks MPICH for the true extent of a struct whose last part is an empty datatype. CONTROL=1 gives that part data.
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
ts exec --jail-only --out "$S/runs" -- ./model '{1..2}' || unclear "exec failed"
got=$(cat "$S/runs/2/stdout") want=$(./model 2) || unclear "it does not run at home"
[ "$got" = "$want" ] || { echo "BUG: exec exited 0 with '$got', and at home it gives '$want'"; exit 1; }
echo "ok: as at home"
