#!/usr/bin/env bash
set -u
if [ -z "${PRIVATE:-}" ]; then PRIVATE=1 exec unshare --mount --net --pid --fork --mount-proc --kill-child bash -c 'bash "$0" "$@"; exit' "$0" "$@"; fi
ip link set lo up || exit 2
scratch=$(mktemp -d)
cd "$scratch" || exit 2
export GOMAXPROCS=2 XDG_STATE_HOME=$scratch/state
declare -A pid
finish() { exec 2>/dev/null; kill -9 $(jobs -p); wait; [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; cp ./*.log "$KEEP"; }; cd /; rm -rf "$scratch"; }
trap finish EXIT
bug() { echo "BUG: $*"; exit 1; }
fine() { echo "OK: $*"; exit 0; }
unsure() { echo "COULD NOT TELL: $*"; exit 2; }
bin=twinstep
ts() { timeout "${limit:-90}" "$bin" "$@"; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.3; done; }
address() { echo "127.0.0.1:74${1}0"; }
addresses() { local n; for n; do address "$n"; done | paste -sd,; }
init() { nodes=$1; shift; ts init keys --nodes "$(addresses $(seq "$nodes"))" "$@" >/dev/null || unsure init; export TWINSTEP_TOKEN=$(cat keys/admin.token); }
start() { local n=$1; shift; "$bin" coordinator --config "keys/node-$n.conf" --data "n$n" "$@" >>"n$n.log" 2>&1 & pid[$n]=$!; }
crash() { local n; for n; do kill -9 "${pid[$n]}"; wait "${pid[$n]}"; done; } 2>/dev/null
stop() { local n; for n; do kill "${pid[$n]}"; done; for n; do wait "${pid[$n]}"; done; } 2>/dev/null
alive() { kill -0 "${pid[$1]}" 2>/dev/null; }
state() { ts cluster status 2>/dev/null | awk -v n="$1" '$1 == n { print $3 }'; }
serving() { local n; for n; do state "$n" | grep -qE 'leader|follower' || return 1; done; }
start_all() { for n in $(seq "$nodes"); do start "$n"; done; within 90 serving $(seq "$nodes") || unsure "the cluster did not form"; }
# ocean FILE JOBS FIRST_SEED [STEPS [GRID]]
ocean() { local s; for s in $(seq "$3" $(($3 + $2 - 1))); do echo "{\"name\":\"m$s\",\"program\":\"ocean\",\"steps\":${4:-500},\"input\":\"nx=${5:-16} ny=${5:-16} seed=$s wind=100\"}"; done >"$1"; }
write() { ocean "$1.jsonl" 2 $RANDOM; ts submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
cat >ahead.c <<'C'
#define _GNU_SOURCE
#include <elf.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static pid_t child;
static void pass(int s) { kill(child, s); }
static long peek(pid_t p, long at) { return ptrace(PTRACE_PEEKDATA, p, at, 0); }
int main(int argc, char **argv) {
	if (!(child = fork())) {
		struct sock_filter f[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clock_gettime, 0, 3),
			BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ, CLOCK_REALTIME, 0, 1),
			BPF_STMT(BPF_RET, SECCOMP_RET_TRACE), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
		ptrace(PTRACE_TRACEME, 0, 0, 0); raise(SIGSTOP); prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
		prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, f}); execvp(argv[2], argv + 2); return 127;
	}
	int s; struct user_regs_struct r; struct timespec t;
	waitpid(child, &s, 0); sigaction(SIGTERM, &(struct sigaction){.sa_handler = pass, .sa_flags = SA_RESTART}, 0);
	ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESECCOMP | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL);
	ptrace(PTRACE_CONT, child, 0, 0);
	for (pid_t p; (p = waitpid(-1, &s, __WALL)) > 0;) {
		if (!WIFSTOPPED(s)) continue;
		ptrace(PTRACE_GETREGS, p, 0, &r);
		if (s >> 16 == PTRACE_EVENT_EXEC) {
			long at = r.rsp + 8 * (peek(p, r.rsp) + 2);
			while (peek(p, at)) at += 8;
			for (at += 8; peek(p, at); at += 16) if (peek(p, at) == AT_SYSINFO_EHDR) ptrace(PTRACE_POKEDATA, p, at, AT_IGNORE);
		} else if (s >> 16 == PTRACE_EVENT_SECCOMP) {
			clock_gettime(CLOCK_REALTIME, &t);
			ptrace(PTRACE_POKEDATA, p, r.rsi, t.tv_sec + atol(argv[1])); ptrace(PTRACE_POKEDATA, p, r.rsi + 8, t.tv_nsec);
			r.orig_rax = -1; r.rax = 0; ptrace(PTRACE_SETREGS, p, 0, &r);
		}
		ptrace(PTRACE_CONT, p, 0, s >> 16 || WSTOPSIG(s) == SIGSTOP ? 0 : WSTOPSIG(s));
	}
}
C
gcc -O -o ahead ahead.c || unsure "no gcc"
# Nodes 1 and 2 started with clocks an hour ahead. Their site is cut off, and the operator restores on new machines under the same host names.
# Later the link is back, and the site still has the old addresses for those names.
unshare --net --mount sleep 1000 & site=$!
apart() { [ "$(cat /proc/$site/comm)" = sleep ]; }; within 10 apart
there=(nsenter --net=/proc/$site/ns/net --mount=/proc/$site/ns/mnt --wd="$scratch")
printf '10.9.0.2 node1 node2\n10.9.0.1 node3\n' | tee hosts >old-hosts
ip link add here type veth peer name there netns $site && ip address add 10.9.0.1/24 dev here && ip link set here up && mount --bind hosts /etc/hosts &&
	"${there[@]}" sh -c "ip link set lo up && ip address add 10.9.0.2/24 dev there && ip link set there up && mount --bind $scratch/old-hosts /etc/hosts" || unsure "no link"
address() { echo "node$1:74${1}0"; }
init 3; start 3
for n in 1 2; do "${there[@]}" ./ahead "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3600)" "$bin" coordinator --config keys/node-$n.conf --data n$n >>n$n.log 2>&1 & pid[$n]=$!; done
within 90 serving 1 2 3 && ts token create --role submitter --name anna >anna.token 2>/dev/null || unsure "no cluster"
anna() { ocean "$1.jsonl" 2 $RANDOM; XDG_STATE_HOME=$scratch/anna TWINSTEP_TOKEN=$(cat anna.token) "${there[@]}" timeout 90 "$bin" submit "$1.jsonl" --batch "$1" >/dev/null 2>&1; }
anna first && ts backup night.tar >/dev/null || unsure "no backup"
ip link set here down; stop 3; echo '10.9.0.1 node1 node2 node3' >hosts
mkdir new; cp keys/{*.conf,node-3.*.note} new; ts restore night.tar --data r3 >/dev/null || unsure "no restore"
for n in 1 2 3; do "$bin" coordinator --config new/node-$n.conf --data r$n >r$n.log 2>&1 & done
within 90 serving 1 2 3 && write second || unsure "no restored cluster"
ip link set here up; both_stopped() { ! alive 1 && ! alive 2; }; within 30 both_stopped
"${there[@]}" bash -c ': </dev/tcp/node3/7430' || unsure "the site cannot reach the restored node"
confirmed=(); for i in $(seq 10); do anna "night$i" && confirmed+=("night$i"); done
tail -n 2 n1.log n2.log; crash 1 2; ts status second >/dev/null || unsure "the restored cluster does not answer"
gone=0; for b in "${confirmed[@]}"; do ts status "$b" >/dev/null 2>&1 || gone=$((gone + 1)); done
[ $gone = 0 ] || bug "the old nodes go on serving, and $gone of ${#confirmed[@]} confirmed batches are not in the restored cluster"
[ ${#confirmed[@]} = 10 ] || unsure "some were refused"; fine "the restored cluster has all 10"
