#!/usr/bin/env bash
# Worker a's file system cannot sync a directory, and says EINVAL. The job runs long enough to be saved. CONTROL=1 lets the call through.
set -u
. check/bugs/preamble/nodes.sh
command -v strace >/dev/null || unsure "no strace"
init 1; start_all; mkdir a b; fault=(-e inject=fsync:error=EINVAL); [ -z "${CONTROL:-}" ] || fault=()
worker() { local owner=$1; shift; TWINSTEP_TOKEN=$(ts owner add "$owner" --slots 1 2>/dev/null) "$@" twinstep worker --name "$owner" --data "$PWD/$owner" --slots 1 --nice 0 2>"$owner.log" & }
worker a strace -f --seccomp-bpf -qq -o calls -P "$PWD/a" -P "$PWD/a/traces" -e trace=fsync "${fault[@]}"; worker b
for owner in a b; do within ${patience:-90} grep -qs 'connected to the cluster' $owner.log || unsure "worker $owner did not connect"; done
ocean jobs.jsonl 4 1 100000000 64; ts submit jobs.jsonl --batch long >/dev/null 2>&1 || unsure "submit failed"
given_back() { grep 'giving an attempt back.*sync' a.log; }
saved() { compgen -G 'a/traces/*.run' >/dev/null; }
either() { given_back >/dev/null || saved; }
within ${patience:-120} either || unsure "the worker saved no run"
within 15 given_back && bug "the worker gives back a run as soon as it has tried to save it"
saved && fine "the run was saved, and goes on"
unsure "the run is gone"
