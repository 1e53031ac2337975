#!/usr/bin/env bash
# A step function keeps a value outside its state, in jobs so long that a sampled check needs states that are rebuilt from a checkpoint.
# CONTROL=1 keeps nothing there.
set -u
. check/bugs/preamble/common.sh
node() { twinstep coordinator --config keys/node-$1.conf --data node-$1 >>node-$1.log 2>&1 & pid[$1]=$!; }
cluster() {
	twinstep init keys --nodes "$(seq -s, -f '127.0.1.%g:7400' "$1")" >/dev/null 2>&1 || unsure "init failed"
	for n in $(seq "$1"); do node $n; done
	export TWINSTEP_TOKEN=$(cat keys/admin.token)
}
owner() { twinstep owner add --slots 32 "$@" >"$1.token" 2>/dev/null || unsure "owner add failed"; }
worker() { twinstep worker --token-file "$1.token" --name "$2" --data "$2" --nice 0 "${@:3}" >>"$2.out" 2>>"$2.log" & }
eventually() { local end=$((SECONDS + $1)); until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 0.3; done; }
ocean() { twinstep sweep ocean "nx=${3-16} ny=${3-16} seed={1..$1} wind=100" --steps "$2"; }
submit() { twinstep submit - --batch "$@" >/dev/null 2>&1 || unsure "submit failed"; }
count() { twinstep status "$1" --json | jq -s ".[0].$2"; }
has() { [ "$(count "$1" "$2")" -ge "$3" ]; }

cat >m.c <<'END'
#include <stdlib.h>
#include "twinstep.h"
struct state { unsigned long x, step, bad; };
static unsigned long hidden;
size_t twinstep_state_size(const char *input, size_t size) { return sizeof(struct state); }
int twinstep_start(void *state, const char *input, size_t size) {
	*(struct state *)state = (struct state){size ? atol(input + 1) : 0, 0, size && input[0] == 's'};
	return TWINSTEP_OK;
}
int twinstep_step(void *state, void *sums) {
	struct state *s = state;
	if (++s->step == 10) hidden = s->bad;
	s->x = s->x * 6364136223846793005 + 1 + hidden;
	return TWINSTEP_OK;
}
END
cc -static -O2 -I"$root/program" -o m m.c "$root/program/twinstep.c" || unsure "no C compiler"
cluster 1
for o in ada bob cyd; do owner $o --slots 2; worker $o $o --slots 2; done
twinstep program add m m >/dev/null 2>&1 || unsure "program add failed"
kind=s; [ -z "${CONTROL-}" ] || kind=p
for i in $(seq 300); do echo "{\"name\":\"j$i\",\"program\":\"m\",\"steps\":200000,\"input\":\"$kind$i\"}"; done | submit mon
spent() { twinstep results mon --json 2>/dev/null | grep -q 'no result after'; }
over() { spent || [ $(($(count mon accepted) + $(count mon unresolved))) = 300 ]; }
eventually 200 over || unsure "the batch did not end"
twinstep workers
spent && bug "a job has used up its attempts, each of which brings an honest worker suspicion"
fine "no job has used up its attempts"
