/* Uses processes and signals in many ways, and prints only what is the same in every native run. With an argument, it misbehaves. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#define SAY(x) do { long r_ = (x); printf("%s = %ld %s\n", #x, r_, r_ < 0 ? strerror(errno) : ""); } while (0)
#define CHILD(body) ({ pid_t p_ = fork(); if (!p_) { body; _exit(0); } p_; })

static volatile int handled, code, onOtherStack;
static char otherStack[1 << 16];

static void handle(int number, siginfo_t *info, void *context) {
	char here;
	handled++, code = info->si_code, onOtherStack = (unsigned long)(&here - otherStack) < sizeof otherStack;
	fesetround(FE_DOWNWARD);
}

static void leaveTheCode(int number, siginfo_t *info, void *context) { ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] = 0x10000; }

static void on(int number, int flags) { sigaction(number, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO | flags}, 0); }
static void soon(void) { setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, 0); }
static int status(pid_t child) { int s; return waitpid(child, &s, 0) == child ? s : -1; }
static void *runTrue(void *unused) { return (void *)(long)system("exit 4"); }
static void *waitAt(void *semaphore) { return (void *)(long)sem_wait(semaphore); }
static int deep(int n) { volatile char room[4096]; room[0] = 1; return n ? deep(n - 1) + room[0] : 0; }
static void takeSteps(void) { for (int i = 0; i < 20000; i++) getppid(); }

static void misbehave(const char *how) {
	int ends[2];
	if (!strcmp(how, "name")) puts((char *)getauxval(AT_EXECFN) ?: "no name");
	if (!strcmp(how, "forks")) for (;;) CHILD(pause());
	if (!strcmp(how, "heaps")) for (int i = 0; i < 8; i++) CHILD(memset(sbrk(20 << 20), 1, 20 << 20); pause());
	if (!strcmp(how, "stacks")) for (int i = 0; i < 20; i++) CHILD(deep(1200); pause());
	if (!strcmp(how, "buffers")) {
		for (int i = 0; i < 9; i++) CHILD(sleep(1); read(open("/dev/zero", O_RDONLY), (char *)ends - (7 << 20), 1); sleep(2));
		sleep(2), takeSteps();
	}
	if (!strcmp(how, "frees")) {
		for (int i = 0; i < 8; i++) CHILD(memset(sbrk(30 << 20), 1, 30 << 20); sbrk(-(29 << 20)); sleep(2); if (((char *)sbrk(0))[-1] != 1) abort());
		sleep(1), takeSteps();
	}
	if (!strcmp(how, "pipes")) for (int i = 0; i < 4; i++) CHILD(for (int n = 0; n < 400; n++) pipe(ends); pause());
	if (!strcmp(how, "tables")) for (int n = 0; n < 500; n++) socketpair(AF_UNIX, SOCK_STREAM, 0, ends), write(ends[0], otherStack, 1 << 16), write(ends[1], otherStack, 1 << 16);
	if (!strcmp(how, "crash")) CHILD(*(volatile int *)0 = 1);
	if (!strcmp(how, "socket")) CHILD(socket(AF_INET, SOCK_STREAM, 0));
	if (!strcmp(how, "serve")) CHILD(int s = socket(AF_UNIX, SOCK_STREAM, 0); if (s >= 0) bind(s, &(struct sockaddr){AF_UNIX, "s"}, 4));
	if (!strcmp(how, "stop")) CHILD(raise(SIGSTOP));
	if (!strcmp(how, "deadlock")) CHILD(pause());
	if (!strcmp(how, "hidden")) CHILD(asm volatile("jmp 1f+1; 1: mov $0x90f0c70f, %%eax" ::: "rax", "cc")); /* rdrand */
	if (!strcmp(how, "frame")) sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = leaveTheCode, .sa_flags = SA_SIGINFO}, 0), raise(SIGUSR1);
	if (!strcmp(how, "lingers")) CHILD(for (;;) sleep(1)), exit(0);
	wait(0), exit(0);
}

int main(int argc, char **argv) {
	int ends[2];
	char byte, text[16] = "";
	pid_t child;
	pthread_t thread;
	void *result;
	setvbuf(stdout, 0, _IONBF, 0);
	if (argc > 1) misbehave(argv[1]);

	SAY(status(CHILD(_exit(3))));
	SAY(status(CHILD(_exit(deep(600) == 600))));
	SAY(wait(0));
	child = CHILD(pause());
	SAY(waitpid(child, 0, WNOHANG));
	SAY(setpgid(child, child));
	SAY(kill(-child, SIGTERM));
	siginfo_t info;
	SAY(waitid(P_PID, child, &info, WEXITED | WNOWAIT) + info.si_code * 100 + info.si_status);
	SAY(kill(child, 0));
	SAY(status(child));
	SAY(kill(child, 0));
	volatile int shared = 0;
	if (!(child = vfork())) shared = 7, _exit(1);
	SAY(status(child) + shared);
	SAY(posix_spawn(&child, "./none", 0, 0, argv, environ));
	pthread_create(&thread, 0, runTrue, 0), pthread_join(thread, &result);
	SAY((long)result);
	dup2(1, 7), dup3(1, 8, O_CLOEXEC);
	SAY(system("echo kept >&7; { echo lost >&8; } 2>/dev/null"));

	sigset_t set, none;
	sigemptyset(&none), sigemptyset(&set), sigaddset(&set, SIGUSR1);
	sigaltstack(&(stack_t){otherStack, 0, sizeof otherStack}, 0);
	on(SIGUSR1, SA_ONSTACK), fesetround(FE_UPWARD), sigprocmask(SIG_BLOCK, &set, 0);
	raise(SIGUSR1), raise(SIGUSR1);
	SAY(handled);
	SAY(sigsuspend(&none));
	printf("%d %d %d %d\n", handled, code, onOtherStack, fegetround() == FE_UPWARD);
	child = CHILD(kill(getppid(), SIGUSR1));
	SAY(sigwaitinfo(&set, &info) + (info.si_pid == child) + status(child));
	raise(SIGUSR1);
	SAY(ppoll(0, 0, 0, &none));
	child = CHILD(sigfillset(&set); sigsuspend(&set));
	usleep(1000), kill(child, SIGKILL);
	SAY(status(child));
	char *wiped = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	*wiped = !madvise(wiped, 4096, MADV_WIPEONFORK);
	SAY(status(CHILD(_exit(*wiped))));
	munmap(wiped, 4096);
	SAY(getrlimit(RLIMIT_NOFILE, (void *)wiped));
	struct rlimit limit;
	child = CHILD(pause());
	SAY(prlimit(child, RLIMIT_NOFILE, &(struct rlimit){50, 60}, 0));
	SAY(prlimit(child, RLIMIT_NOFILE, 0, &limit) + limit.rlim_max);
	SAY(getrlimit(RLIMIT_NOFILE, &limit) + (limit.rlim_max == 60));
	kill(child, SIGKILL), status(child);
	SAY(prlimit(child, RLIMIT_NOFILE, 0, &limit));

	sem_t *semaphores = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	sem_init(semaphores, 1, 0), sem_init(semaphores + 1, 1, 0);
	struct timespec left;
	pipe(ends), on(SIGALRM, 0), soon();
	SAY(read(ends[0], &byte, 1));
	SAY(sem_wait(semaphores));
	SAY(nanosleep(&(struct timespec){1000}, &left));
	SAY(left.tv_sec > 900 && left.tv_sec < 1000);
	on(SIGALRM, SA_RESTART), child = CHILD(usleep(100000); write(ends[1], "x", 1));
	SAY(read(ends[0], &byte, 1) + status(child));
	alarm(0), close(ends[0]);
	SAY(status(CHILD(signal(SIGPIPE, SIG_DFL); write(ends[1], "x", 1))));

	volatile long *words = (long *)(semaphores + 2), own;
	pthread_create(&thread, 0, waitAt, semaphores + 1);
	child = CHILD(sem_wait(semaphores); getrandom((void *)words, 8, 0); sem_post(semaphores + 1); while (!words[1]) sched_yield());
	getrandom((void *)&own, 8, 0), sem_post(semaphores), pthread_join(thread, 0), words[1] = 1;
	SAY(status(child) + (words[0] && words[0] != own));

	pthread_mutex_t *mutex = (void *)(words + 8);
	pthread_mutexattr_t robust;
	pthread_mutexattr_init(&robust), pthread_mutexattr_setpshared(&robust, 1), pthread_mutexattr_setrobust(&robust, 1), pthread_mutex_init(mutex, &robust);
	child = CHILD(pthread_mutex_lock(mutex); words[3] = 1; pause());
	while (!words[3]) sched_yield();
	words[3] = 2, kill(child, SIGKILL), status(child);
	SAY(pthread_mutex_trylock(mutex) * 10 + words[3]);

	status(CHILD(words[2] = 5; munmap(semaphores, 4096)));
	SAY(words[2]);

	int file = open("shared", O_RDWR | O_CREAT, 0644);
	ftruncate(file, 8);
	char *mapped = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
	status(CHILD(memcpy(mapped, "child", 5)));
	mapped[0] = 'C', pread(file, text, 5, 0), puts(text);
	char *private = mmap(0, 8, PROT_READ, MAP_PRIVATE, file, 0);
	pipe(ends), child = CHILD(mapped[6] = 6; write(ends[1], "x", 1); pause());
	read(ends[0], &byte, 1);
	SAY(private[6]);
	kill(child, SIGKILL), status(child), munmap(private, 8);
	puts((char *)getauxval(AT_EXECFN) ?: "no name");
	status(CHILD(execl(argv[0], "another", "name", NULL)));
	struct flock lock = {.l_type = F_WRLCK, .l_start = 2, .l_len = 2}, beside = {.l_type = F_WRLCK, .l_start = 4};
	fcntl(file, F_SETLK, &lock);
	status(CHILD(SAY(fcntl(file, F_SETLK, &lock)); SAY(fcntl(file, F_SETLK, &beside)); fcntl(file, F_GETLK, &lock); SAY(lock.l_pid == getppid())));
	child = CHILD(fcntl(file, F_SETLKW, &lock); _exit(mapped[7]));
	usleep(1000), mapped[7] = 9, close(dup(file));
	SAY(status(child));
	flock(file, LOCK_EX);
	status(CHILD(SAY(flock(file, LOCK_EX | LOCK_NB)); SAY(flock(open("shared", O_RDONLY), LOCK_SH | LOCK_NB))));

	SAY(connect(socket(AF_UNIX, SOCK_STREAM, 0), &(struct sockaddr){AF_UNIX, "s"}, 4));
	socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
	write(ends[0], "ab", 2), write(ends[1], "cde", 3), shutdown(ends[0], SHUT_WR);
	status(CHILD(SAY(read(ends[1], text, 9)); SAY(read(ends[1], text, 9))));
	SAY(read(ends[0], text, 9));
}
