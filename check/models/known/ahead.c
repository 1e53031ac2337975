/* ahead SECONDS COMMAND...: the command's wall clock, and no other's, is that far ahead.
 * It runs with no vDSO, and its calls for the time are answered here. It exits with the command's status.
 */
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
	int s, status = 1; struct user_regs_struct r; struct timespec t;
	waitpid(child, &s, 0); sigaction(SIGTERM, &(struct sigaction){.sa_handler = pass, .sa_flags = SA_RESTART}, 0);
	ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESECCOMP | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL);
	ptrace(PTRACE_CONT, child, 0, 0);
	for (pid_t p; (p = waitpid(-1, &s, __WALL)) > 0;) {
		if (p == child && !WIFSTOPPED(s)) status = WIFEXITED(s) ? WEXITSTATUS(s) : 128 + WTERMSIG(s);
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
	return status;
}
