#!/usr/bin/env bash
# state_1 is a plain file, and state_2 a link out of the folder. Each member updates its own at its end, which the trial does not reach. CONTROL=1: state_2 is a plain file.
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
cat >m.c <<'C'
#include <stdio.h>
int main(int count, char **arg) {
  char name[99]; int v = 0;
  sprintf(name, "state_%s", arg[1]);
  FILE *f = fopen(name, "r"); fscanf(f, "%d", &v); fclose(f);
  for (volatile long i = 0; i < 3000000000; i++);
  fprintf(fopen(name, "w"), "%d\n", v + 1);
}
C
cc -w -o m m.c || exit 2
mkdir ../archive; echo 10 >state_1; echo 20 >../archive/s2
if [ -n "${CONTROL:-}" ]; then cp ../archive/s2 state_2; else ln -s ../archive/s2 state_2; fi
ts exec --trial-time 300ms --out ../runs -- ./m '{1..2}'; status=$?
grep -q 'trial was stopped' "$S/log" || unclear "the trial ran to its end"
[ $status = 0 ] && [ "$(cat ../runs/2/state_2)" = 21 ] || { cat "$S/log"; echo "BUG: exec exited $status, and member 2 has no new state"; exit 1; }
echo "ok: both members updated their states"
