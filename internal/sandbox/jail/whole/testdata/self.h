/* These are the moves of calls.c in which a process asks about itself, as runtimes do when they start. Most print only whether two ways of asking agree. */

static char text[1 << 16];

static long read_all(int fd) {
	long size = 0, n = -1, part = ANY(700, sizeof text / 2);
	while (fd >= 0 && (n = read(fd, text + size, part)) > 0) size += n;
	return text[size] = 0, n < 0 ? -1 : size;
}

static int open_own(const char *file, int flags) {
	char path[64];
	switch (below(4)) {
	case 0: sprintf(path, "/proc/self/%s", file); break;
	case 1: sprintf(path, "/proc/%d/%s", getpid(), file); break;
	case 2: sprintf(path, "/proc/thread-self/%s", file); break;
	case 3: sprintf(path, "/proc/self/task/%d/%s", gettid(), file); break;
	}
	return open(path, flags);
}

static long read_own(const char *file) {
	int fd = open_own(file, O_RDONLY);
	long size = read_all(fd);
	return close(fd), size;
}

static char *field(const char *name) {
	static char value[256];
	char *at = strstr(text, name);
	return *value = 0, sscanf(at ? at + strlen(name) : "", "%255[^\n]", value), value;
}

static const char *any_name(void) { return (const char *)ANY((long)"", (long)"pool-1", (long)"a b) c", (long)"two\nlines", (long)"fifteen-letters", (long)"longer-than-fifteen"); }

static void say_name(void) {
	char name[16] = "";
	say(prctl(PR_GET_NAME, name), "PR_GET_NAME %s", name);
}

static pthread_mutex_t gate = PTHREAD_MUTEX_INITIALIZER;

static void *say_name_later(void *unused) { return pthread_mutex_lock(&gate), say_name(), pthread_mutex_unlock(&gate), unused; }

static void name_a_thread(void) {
	char name[16] = "";
	pthread_t thread;
	sigset_t all, before;
	sigfillset(&all), sigprocmask(SIG_SETMASK, &all, &before), pthread_mutex_lock(&gate), pthread_create(&thread, 0, say_name_later, 0);
	if (below(3)) say(pthread_setname_np(thread, any_name()), "pthread_setname_np");
	say(pthread_getname_np(thread, name, sizeof name), "pthread_getname_np %s", name);
	read_own("status"), say(atoi(field("\nThreads:")), "threads");
	pthread_mutex_unlock(&gate), pthread_join(thread, 0), sigprocmask(SIG_SETMASK, &before, 0);
	uint64_t kept = chance;
	do read_own("status"); /* it is joined before it is gone */
	while (atoi(field("\nThreads:")) > 1);
	chance = kept;
}

static void do_name(void) {
	const char *name = any_name();
	int fd;
	switch (below(4)) {
	case 0: say(prctl(PR_SET_NAME, below(8) ? name : 0), "PR_SET_NAME"); break;
	case 1: fd = open_own("comm", ANY(O_WRONLY, O_RDWR, O_WRONLY | O_CREAT | O_TRUNC)), say(write(fd, name, strlen(name)), "write comm"), close(fd); break;
	case 2: name_a_thread(); break;
	}
	say_name(), say(read_own("comm"), "comm %s", text);
}

static void do_status(void) {
	static const char *const same_everywhere[] = {"Name:", "\nUmask:", "\nState:", "\nTracerPid:", "\nThreads:", "\nSigPnd:", "\nShdPnd:", "\nSigBlk:"};
	int id, parent, group, session, threads, spaces = 0;
	unsigned long handling[2] = {0}, tested = 1ul << (SIGUSR1 - 1) | 1ul << (SIGUSR2 - 1) | 1ul << (SIGTERM - 1) | 1ul << (SIGCHLD - 1) | 1ul << (40 - 1);
	read_own("status");
	for (int i = 0; i < COUNT(same_everywhere); i++) say(0, "%s%s", same_everywhere[i], field(same_everywhere[i]));
	sscanf(field("\nSigIgn:"), "%lx", handling), sscanf(field("\nSigCgt:"), "%lx", handling + 1);
	say(0, "ignored %lx, caught %lx", handling[0] & tested, handling[1] & tested);
	say(atoi(field("\nTgid:")) == getpid() && atoi(field("\nPid:")) == gettid() && atoi(field("\nPPid:")) == getppid(), "its IDs");
	say(atoi(field("\nUid:")) == getuid() && atoi(field("\nGid:")) == getgid() && atol(field("\nVmRSS:")) > 0 && *field("\nCpus_allowed_list:"), "its user");
	read_own("stat");
	char *end = strrchr(text, ')');
	sscanf(text, "%d", &id), sscanf(end, ") R %d %d %d %*d %*d %*u %*u %*u %*u %*u %*u %*u %*d %*d %*d %*d %d", &parent, &group, &session, &threads);
	for (char *at = end; *at; at++) spaces += *at == ' ';
	*end = 0, say(id == getpid() && parent == getppid() && group == getpgrp() && session == getsid(0), "stat %s %d %d", strchr(text, '('), threads, spaces);
}

static void do_environ(void) {
	char *first = environ[0], *last = first;
	for (char **v = environ; *v; v++) last = *v;
	first[strlen(first) - 1] = 'a' + below(26);
	long size = read_own("environ");
	say(size == last + strlen(last) + 1 - first && !memcmp(text, first, size), "environ");
	say(open_own("environ", O_RDONLY | O_DIRECTORY), "environ as a directory");
}

static void do_auxv(void) {
	long size = read_own("auxv"), found = 0;
	for (unsigned long *pair = (void *)text; *pair; pair += 2)
		if (memchr((char[]){AT_PAGESZ, AT_RANDOM, AT_EXECFN, AT_ENTRY, AT_PHDR, AT_UID}, *pair, 6)) found += getauxval(*pair) == pair[1];
	say(found, "auxv %ld", size % 16);
}

static void do_limits(void) {
	say(setrlimit(RLIMIT_NOFILE, &(struct rlimit){ANY(200, 512), 512}), "setrlimit"), read_own("limits");
	say(0, "Limit%s", field("Limit")), say(0, "Max open files%s", field("Max open files"));
}

static void say_place(void *at) {
	unsigned long from, to, offset;
	char access[5], name[PAGE];
	read_own("maps");
	for (char *line = strtok(text, "\n"); line; line = strtok(0, "\n"))
		if (sscanf(line, "%lx-%lx %s %lx %*s %*s %s", &from, &to, access, &offset, name) == 5 && from <= (long)at && (long)at < to) say(offset, "maps %s %s", access, basename(name));
}

static void do_maps(void) { say_place((void *)ANY((long)say_place, (long)"a constant", (long)environ)); }

static void do_mincore(void) {
	unsigned char answers[5] = {0};
	char *pages = mmap(0, 4 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	int hole = below(6), from = ANY(0, 0, PAGE, 1), size = ANY(0, 1, PAGE, PAGE + 1, 3 * PAGE);
	memset(pages, 1, 4 * PAGE);
	if (hole < 4) munmap(pages + hole * PAGE, PAGE);
	if (!say(mincore(pages + from, size, below(8) || hole < 4 ? answers : 0), "mincore %d %d %d", hole, from, size)) say(answers[0] + answers[1] + answers[2] + answers[3], "in memory");
	for (int i = 0; i < 4; i++)
		if (i != hole) munmap(pages + i * PAGE, PAGE);
	say(mincore((void *)(ANY((long)answers, (long)do_mincore, (long)text, 0, 1l << 46 | 1l << 45 | 1l << 30) & -PAGE), 1, answers), "mincore elsewhere");
}

static void do_ask(void) {
	unsigned header[2] = {ANY(0, 0x19980330, 0x20080522), ANY(0, getpid())}, words[14] = {0}, policy = below(6), size = ANY(0, 48, 56);
	unsigned long addr = 0, bytes = 0;
	switch (below(8)) {
	case 0: memset(words, 1, sizeof words), say(syscall(SYS_capget, header, below(4) ? words : 0), "capget"), say(words[0] + words[3], "version %x", header[0]); break;
	case 1: say(sched_get_priority_min(policy), "least priority %d", policy), say(sched_get_priority_max(policy), "most priority"); break;
	case 2: say(syscall(SYS_sched_getattr, 0, words, size, 0), "sched_getattr"), say(words[0], "its size"); break;
	case 3: say(syscall(SYS_arch_prctl, 0x1003, &addr), "ARCH_GET_FS"), say(addr == pthread_self(), "its thread pointer"); break;
	case 4: say(syscall(SYS_get_robust_list, 0, &addr, &bytes), "get_robust_list"), say(bytes, "its size"); break;
	case 5: say(prctl(PR_GET_DUMPABLE), "dumpable"), say(prctl(PR_GET_KEEPCAPS), "keeps capabilities"); break;
	case 6: words[0] = 1, say(prctl(ANY(PR_GET_PDEATHSIG, PR_GET_CHILD_SUBREAPER), words), "prctl"), say(words[0], "its answer"); break;
	case 7: say(syscall(SYS_personality, 0xffffffff) & 0xff, "personality"); break;
	}
}

/* A file that a child inherits still describes its parent. */
static void do_inherited(void) {
	int fd = open_own("status", O_RDONLY), parent = getpid(), status;
	struct sigaction before;
	sigaction(SIGCHLD, 0, &before);
	if (before.sa_handler == SIG_IGN || is_child) return (void)close(fd);
	int child = fork();
	if (!child) read_all(fd), _exit(atoi(field("\nPid:")) == parent);
	TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), say(status, "inherited"), close(fd);
}
