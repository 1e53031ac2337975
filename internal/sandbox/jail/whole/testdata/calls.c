/* It plays the random sequence of system calls that its argument seeds, and prints each with its answer.

   Every Linux must print the same. So no call can wait, one process acts at a time, and it prints no time, ID or inode,
   and nothing in which file systems differ. It gives up root's privileges, and meets files as their owner.

   It stays below the directory top-of-calls: no link leads upwards, and ".." only follows a name, or begins a path
   from a lower directory. It signals only itself, and children that it has not yet waited for. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { CALLS = 300, PAGE = 4096, FIRST_FD = 3, FDS = 8, OWN_FDS = 40, CHILDREN = 3, MAPPINGS = 3 };

static uint64_t chance;

static unsigned below(unsigned n) {
	uint64_t z = chance += 0x9e3779b97f4a7c15;
	z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
	return (z ^ z >> 31) % n;
}

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ANY(...) (((const long[]){__VA_ARGS__})[below(COUNT(((const long[]){__VA_ARGS__})))])

/* All its processes share these counts. */
static struct { int cuts, splices; } *counts;

/* say prints a call and its result, and returns that. */
static long say(long result, const char *format, ...) {
	char call[2000];
	int number = errno;
	va_list args;
	va_start(args, format), vsnprintf(call, sizeof call, format, args), va_end(args);
	dprintf(1, result < 0 ? "%s = errno %ld\n" : "%s = %ld\n", call, result < 0 ? number : result);
	return result;
}

static int is_same(struct stat *a, struct stat *b) { return a->st_dev == b->st_dev && a->st_ino == b->st_ino; }

/* Descriptors. The letter of each says what it is, as ls would, or else: e for an eventfd, E for an epoll set and P for O_PATH. */

static char kinds[OWN_FDS];

static char letter(int mode) { return "?pc?d???-?l?s???"[mode >> 12]; }

/* any_fd mostly returns one of these kinds. */
static int any_fd(const char *wanted) {
	int fd = FIRST_FD + below(FDS);
	for (int tries = below(8) ? 12 : 0; tries > 0 && !(kinds[fd] && strchr(wanted, kinds[fd])); tries--) fd = FIRST_FD + below(FDS);
	return fd;
}

#define ALL "-dpsceEP"
#define FD "%d%c"
#define OF(fd) fd, fd < 0 ? '.' : kinds[fd] ?: '!'

static int is(int fd, const char *wanted) { return kinds[fd] && strchr(wanted, kinds[fd]); }

static void keep(int fd, char kind) {
	if (fd >= FIRST_FD + FDS) close(fd);
	else if (fd >= 0) kinds[fd] = kind;
}

static void do_close(void) {
	int fd = any_fd(ALL);
	say(close(fd), "close " FD, OF(fd)), kinds[fd] = 0;
}

static void make_room(void) {
	if (!memchr(kinds + FIRST_FD, 0, FDS - 1)) do_close(), do_close();
}

static void do_dup(void) {
	int fd = any_fd(ALL), to = FIRST_FD + below(FDS), how = below(4);
	keep(say(how == 0 ? dup(fd) : how == 1 ? dup2(fd, to) : how == 2 ? dup3(fd, to, O_CLOEXEC) : fcntl(fd, F_DUPFD_CLOEXEC, to), "dup " FD " %d %d", OF(fd), to, how), kinds[fd]);
}

static void do_flags(void) {
	int fd = any_fd(ALL), flags = O_NONBLOCK | ANY(0, O_APPEND);
	if (below(2)) say(fcntl(fd, F_SETFL, flags), "F_SETFL " FD " %#x", OF(fd), flags);
	say(fcntl(fd, F_GETFL), "F_GETFL " FD, OF(fd)), say(fcntl(fd, F_GETFD), "F_GETFD " FD, OF(fd));
}

/* Names. */

static struct stat top;
static int odd_paths, odd_modes; /* one in so many is odd */

struct place { int from; char path[32]; };
#define AT FD " %s"
#define PLACE(p) OF(p.from), p.path

static void add_names(char *path) {
	for (int n = ANY(1, 1, 1, 1, 1, 2, 2); n > 0; n--) sprintf(path + strlen(path), n > 1 ? "%c/" : "%c", 'a' + below(n > 1 ? 2 : 5));
}

static struct place any_place(void) {
	static const char *const endings[] = {"/", "/", "//", "/.", "/..", "/../c", "/./"};
	struct place p = {AT_FDCWD};
	struct stat s;
	int fd = any_fd("dP");
	if (!below(is(fd, "dP") ? 3 : 40)) p.from = fd;
	if (!below(4) && !fstatat(p.from, ".", &s, 0) && !is_same(&s, &top)) strcpy(p.path, "../");
	if (!below(4 * odd_paths)) return strcat(p.path, below(4) ? "." : ""), p;
	add_names(p.path);
	if (!below(odd_paths)) strcat(p.path, endings[below(COUNT(endings))]);
	return p;
}

static int any_mode(void) { return below(odd_modes) ? ANY(0777, 0750, 0700) : ANY(0555, 0666, 0333, 0); }

static void describe(struct stat *s) {
	if (S_ISDIR(s->st_mode)) say(0, "mode %o", s->st_mode);
	else say(0, "mode %o links %ld size %ld", s->st_mode, s->st_nlink, s->st_size);
}

static void open_at(struct place p, int flags) {
	struct stat s;
	int fd = say(openat(p.from, p.path, flags | O_NONBLOCK, any_mode()), "open " AT " %#x", PLACE(p), flags);
	counts->cuts += fd >= 0 && flags & O_TRUNC;
	if (fd >= 0 && !fstat(fd, &s)) keep(fd, flags & O_PATH ? 'P' : letter(s.st_mode)), describe(&s);
}

static int any_access(void) { return ANY(O_RDONLY, O_RDONLY, O_WRONLY, O_RDWR, O_RDWR, O_RDWR, O_RDWR | O_TRUNC, O_WRONLY | O_APPEND, O_RDWR | O_APPEND); }

static void do_open(void) {
	int flags = any_access();
	flags |= ANY(0, 0, O_CREAT, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_NOFOLLOW, O_CREAT | O_NOFOLLOW, O_CLOEXEC, O_DIRECTORY);
	make_room(), open_at(any_place(), flags);
}

static void do_open_directory(void) {
	int flags = ANY(0, O_DIRECTORY, O_DIRECTORY | O_NOFOLLOW, O_CREAT);
	make_room(), open_at(any_place(), flags);
}

static void do_open_path(void) {
	int flags = O_PATH | ANY(0, O_NOFOLLOW, O_DIRECTORY, O_RDWR | O_TRUNC, O_CREAT);
	make_room(), open_at(any_place(), flags);
}

static void do_reopen(void) {
	struct place p = {AT_FDCWD, "/dev/null"};
	int flags = any_access(), which = below(8);
	make_room();
	int fd = any_fd("-dp");
	if (which == 0) strcpy(p.path, "/proc/self/cwd");
	if (which > 1 && !is(fd, "eE")) sprintf(p.path, "/proc/self/fd/%d", fd); /* releases of Linux refuse those in different ways */
	open_at(p, flags | ANY(0, 0, 0, O_NOFOLLOW));
}

static void do_stat(void) {
	struct place p = any_place();
	struct stat s, other;
	int flags = ANY(0, AT_SYMLINK_NOFOLLOW), fd = any_fd("-dpP");
	if (say(fstatat(p.from, p.path, &s, flags), "stat " AT " %#x", PLACE(p), flags)) return;
	describe(&s);
	if (!is(fd, "eE") && !say(fstat(fd, &other), "fstat " FD, OF(fd))) describe(&other), say(is_same(&s, &other), "same");
}

static void do_access(void) {
	struct place p = any_place();
	int mode = below(8), flags = ANY(0, AT_SYMLINK_NOFOLLOW);
	say(faccessat(p.from, p.path, mode, flags), "access " AT " %d %#x", PLACE(p), mode, flags);
}

static void do_mkdir(void) {
	struct place p = any_place();
	say(mkdirat(p.from, p.path, any_mode()), "mkdir " AT, PLACE(p));
}

static void do_mkfifo(void) {
	struct place p = any_place();
	say(mkfifoat(p.from, p.path, any_mode()), "mkfifo " AT, PLACE(p));
}

/* POSIX allows either number for a directory that is not empty. */
static int or_not_empty(int result) { return errno = errno == EEXIST ? ENOTEMPTY : errno, result; }

static void do_remove(void) {
	struct place p = any_place();
	int flags = ANY(0, AT_REMOVEDIR);
	say(or_not_empty(unlinkat(p.from, p.path, flags)), "%s " AT, flags ? "rmdir" : "unlink", PLACE(p));
}

static void do_rename(void) {
	struct place p = any_place(), to = any_place();
	int result = or_not_empty(renameat(p.from, p.path, to.from, to.path));
	if (errno == ENOTEMPTY && (!*basename(p.path) || !*basename(to.path))) errno = ENOTDIR; /* if both apply, releases of Linux differ */
	say(result, "rename " AT " " AT, PLACE(p), PLACE(to));
}

static void do_link(void) {
	struct place p = any_place(), to = any_place();
	int flags = ANY(0, AT_SYMLINK_FOLLOW);
	say(linkat(p.from, p.path, to.from, to.path, flags), "link " AT " " AT " %#x", PLACE(p), PLACE(to), flags);
}

static void do_symlink(void) {
	struct place p = any_place();
	char target[16] = "";
	add_names(target);
	if (!below(odd_paths)) strcat(target, below(2) ? "/" : "/.");
	say(symlinkat(target, p.from, p.path), "symlink " AT " %s", PLACE(p), target);
}

static void do_readlink(void) {
	struct place p = any_place();
	char target[16] = "";
	if (*p.path) say(readlinkat(p.from, p.path, target, ANY(0, 2, 15, 15)), "readlink " AT " %s", PLACE(p), target);
}

static void do_chmod(void) {
	struct place p = any_place();
	int fd = any_fd("-d"), mode = any_mode();
	if (below(2)) say(fchmodat(p.from, p.path, mode, 0), "chmod " AT " %o", PLACE(p), mode);
	else if (is(fd, "-dP")) say(fchmod(fd, mode), "fchmod " FD " %o", OF(fd), mode);
	else say(umask(ANY(0, 022, 077)), "umask");
}

static void do_chdir(void) {
	struct place p = any_place();
	char dir[PAGE];
	if (p.from == AT_FDCWD) say(chdir(p.path), "chdir %s", p.path);
	else say(fchdir(p.from), "fchdir " FD, OF(p.from));
	if (getcwd(dir, sizeof dir)) say(0, "getcwd %s", strstr(dir, "/top-of-calls"));
	else say(-1, "getcwd");
}

static void do_list(void) {
	char entries[PAGE], names[] = "     ";
	int fd = any_fd("d");
	long size = syscall(SYS_getdents64, fd, entries, sizeof entries);
	for (struct dirent64 *e = (void *)entries; (char *)e < entries + size; e = (void *)e + e->d_reclen)
		if (*e->d_name != '.') names[*e->d_name - 'a'] = *e->d_name;
	say(size < 0 ? -1 : 0, "list " FD " %s", OF(fd), names);
	if (is(fd, "d")) lseek(fd, 0, SEEK_SET);
}

/* Contents. */

static long any_offset(void) { return ANY(0, 0, 1, 7, 30, 100, PAGE - 3, PAGE, PAGE + 9, 2 * PAGE, -1); }

static void do_write(void) {
	char data[20];
	int fd = any_fd("-psc"), size = ANY(0, 1, 5, 20, 20), how = ANY(0, 0, 1, 2);
	long offset = any_offset();
	for (int i = 0; i < size; i++) data[i] = 'A' + below(26);
	struct iovec parts[] = {{data, size / 2}, {data + size / 2, size - size / 2}};
	if (!is(fd, "eE")) say(how == 0 ? write(fd, data, size) : how == 1 ? writev(fd, parts, 2) : pwrite(fd, data, size, offset), "write%d " FD " %d %ld", how, OF(fd), size, offset);
}

static void do_read(void) {
	char data[41] = "";
	int fd = any_fd("-psc"), size = ANY(1, 9, 40), how = ANY(0, 0, 1, 2);
	long offset = any_offset();
	struct iovec parts[] = {{data, size / 2}, {data + size / 2, size - size / 2}};
	if (is(fd, "eE")) return;
	long n = how == 0 ? read(fd, data, size) : how == 1 ? readv(fd, parts, 2) : pread(fd, data, size, offset);
	for (int i = 0; i < n; i++) data[i] = data[i] ?: '_';
	say(n, "read%d " FD " %d %ld %s", how, OF(fd), size, offset, data);
}

static void do_seek(void) {
	int fd = any_fd("-"), whence = below(3);
	long offset = any_offset();
	if (!is(fd, "deE")) say(lseek(fd, offset, whence), "lseek " FD " %ld %d", OF(fd), offset, whence);
}

static void do_truncate(void) {
	struct place p = any_place();
	int fd = any_fd("-");
	long size = any_offset();
	counts->cuts++;
	if (p.from == AT_FDCWD && !below(3)) say(truncate(p.path, size), "truncate %s %ld", p.path, size);
	else if (!is(fd, "eE")) say(ftruncate(fd, size), "ftruncate " FD " %ld", OF(fd), size);
}

/* Each copy to a pipe takes one of its pages, however short it is. So there are too few to fill one. */
static void do_copy(void) {
	int from = any_fd("-p"), to = any_fd("-pc"), size = ANY(1, 9, 100), how = below(3);
	off64_t offsets[] = {ANY(0, 7), 30}, *at = below(4) ? 0 : offsets, *to_at = below(4) ? 0 : offsets + 1;
	struct stat source, target;
	if (is(from, "dsceE") || is(to, "dseE") || (is(to, "p") && counts->splices++ >= 6)) return;
	if (how == 0 && !fstat(from, &source) && !fstat(to, &target) && is_same(&source, &target)) return;
	long n = how == 0 ? sendfile(to, from, at, size) : how == 1 ? copy_file_range(from, at, to, to_at, size, 0) : splice(from, at, to, to_at, size, 0);
	say(n, "%s " FD " " FD " %d %ld %ld", (char *[]){"sendfile", "copy_file_range", "splice"}[how], OF(from), OF(to), size, at ? *at : -1, to_at ? *to_at : -1);
	if (n <= 0 || !is(from, "-") || !is(to, "p")) return;
	/* The pipe may hold the file's own page, and would then show later changes to the file. */
	char path[32], data[PAGE];
	sprintf(path, "/proc/self/fd/%d", to), fchmod(to, 0600);
	int end = open(path, O_RDONLY | O_NONBLOCK);
	n = read(end, data, sizeof data), say(n, "drain %.*s", n < 0 ? 0 : (int)n, data), close(end);
}

/* Pipes. */

static void do_pipe(void) {
	int ends[2];
	if (make_room(), !say(pipe2(ends, O_NONBLOCK | ANY(0, O_CLOEXEC)), "pipe")) keep(ends[0], 'p'), keep(ends[1], 'p');
}

static void do_socket(void) {
	int ends[2], fd = any_fd("s"), how = below(3);
	if (is(fd, "s") && below(2)) say(shutdown(fd, how), "shutdown " FD " %d", OF(fd), how);
	else if (make_room(), !say(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), "socketpair")) keep(ends[0], 's'), keep(ends[1], 's');
}

static void do_eventfd(void) {
	int fd = any_fd("e");
	uint64_t count = below(3);
	if (!is(fd, "e")) make_room(), keep(say(eventfd(count, EFD_NONBLOCK | ANY(0, EFD_SEMAPHORE)), "eventfd"), 'e');
	else if (below(2)) say(write(fd, &count, 8), "add " FD, OF(fd));
	else if (say(read(fd, &count, 8), "take " FD, OF(fd)) > 0) say(count, "taken");
}

static void do_poll(void) {
	int fd = any_fd("pseE"), left = 0;
	struct pollfd watch = {fd, ANY(POLLIN, POLLOUT, POLLIN | POLLOUT | POLLPRI | POLLRDHUP)};
	fd_set sets[3] = {0};
	say(poll(&watch, 1, 0) < 0 ? -1 : watch.revents, "poll " FD " %#x", OF(fd), watch.events);
	for (int i = 0; i < 3; i++) FD_SET(fd, sets + i);
	if (!is(fd, "P") && say(select(fd + 1, sets, sets + 1, sets + 2, &(struct timeval){0}), "select " FD, OF(fd)) > 0) say(FD_ISSET(fd, sets), "readable");
	if (is(fd, "ps")) say(ioctl(fd, FIONREAD, &left) ?: left, "FIONREAD " FD, OF(fd));
}

static void do_epoll(void) {
	int set = any_fd("E"), fd = any_fd("pse"), operation = ANY(EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL);
	struct epoll_event found[64], wanted = {ANY(EPOLLIN, EPOLLOUT, EPOLLIN | EPOLLOUT), {.u64 = fd}};
	if (!memchr(kinds, 'E', sizeof kinds)) return make_room(), keep(say(epoll_create1(0), "epoll_create"), 'E');
	if (!is(set, "E") || is(fd, "E")) return;
	say(epoll_ctl(set, operation, fd, &wanted), "epoll_ctl " FD " %d %#x", OF(fd), operation, wanted.events);
	long n = epoll_wait(set, found, COUNT(found), 0), sum = 0;
	for (int i = 0; i < n; i++) sum += (long)found[i].events << 5 * (found[i].data.u64 - FIRST_FD);
	say(n, "epoll_wait %lo", sum);
}

/* Locks. */

static void do_flock(void) {
	int fd = any_fd("-d"), operation = ANY(LOCK_SH, LOCK_EX, LOCK_UN);
	if (!is(fd, "ceE")) say(flock(fd, operation | LOCK_NB), "flock " FD " %d", OF(fd), operation); /* the whole machine shares those */
}

static void do_lock(void) {
	int fd = any_fd("-"), command = ANY(F_SETLK, F_SETLK, F_GETLK, F_OFD_SETLK, F_OFD_GETLK), asks = command == F_GETLK || command == F_OFD_GETLK;
	struct flock l = {asks ? ANY(F_RDLCK, F_WRLCK) : ANY(F_RDLCK, F_WRLCK, F_UNLCK)};
	l.l_whence = ANY(0, 0, 0, 1, 2), l.l_start = ANY(0, 5, 10), l.l_len = ANY(0, 5, 5, 10, -5);
	if (is(fd, "ceE") || (is(fd, "d") && l.l_whence)) return;
	struct flock found = l;
	if (!say(fcntl(fd, command, &found), "lock " FD " %d: %d %d %ld %ld", OF(fd), command, l.l_type, l.l_whence, l.l_start, l.l_len) && asks)
		say(found.l_type, "held %ld %ld", found.l_start, found.l_len);
}

/* Mappings. A page beyond the file's end must not be touched, so after any file is cut, each asks for its size again. */

static struct mapping { char *at; int may_write, is_private, cuts; long offset; struct stat file; } mappings[MAPPINGS];

static void do_map(void) {
	struct mapping *m = mappings + below(MAPPINGS);
	int fd = any_fd("-"), flags = ANY(MAP_SHARED, MAP_SHARED, MAP_PRIVATE);
	if (m->at) say(munmap(m->at, 2 * PAGE), "munmap %ld", m - mappings), m->at = 0;
	m->may_write = below(2), m->offset = ANY(0, 0, 0, 0, PAGE, 2 * PAGE, 1), m->is_private = flags == MAP_PRIVATE, m->cuts = counts->cuts;
	char *at = (char *)syscall(SYS_mmap, 0, 2 * PAGE, PROT_READ | m->may_write * PROT_WRITE, flags, fd, m->offset);
	if (!say(at == MAP_FAILED ? -1 : 0, "mmap " FD " %ld: %d %d %ld", OF(fd), m - mappings, m->may_write, flags, m->offset)) m->at = at, fstat(fd, &m->file);
}

static void do_touch(void) {
	struct mapping *m = mappings + below(MAPPINGS);
	struct stat s;
	long at = ANY(0, 1, 7, 30, PAGE), how = below(12);
	if (!m->at) return;
	for (int fd = FIRST_FD; fd < FIRST_FD + FDS && m->cuts != counts->cuts; fd++)
		if (is(fd, "-") && !fstat(fd, &s) && is_same(&s, &m->file)) m->file = s, m->cuts = counts->cuts;
	/* A known bug: a private mapping misses its own process's writes until they are stored. See b2-known-20. */
	for (int i = 0; i < MAPPINGS && m->is_private; i++)
		if (mappings[i].at) msync(mappings[i].at, 2 * PAGE, MS_ASYNC);
	if (how == 0) say(msync(m->at, 2 * PAGE, MS_ASYNC), "msync %ld", m - mappings);
	else if (how == 1) m->may_write ^= !say(mprotect(m->at, 2 * PAGE, PROT_READ | !m->may_write * PROT_WRITE), "mprotect %ld", m - mappings);
	else if (m->cuts != counts->cuts || m->offset + at >= m->file.st_size) return;
	else if (m->may_write && how < 7) say(m->at[at] = 'a' + below(26), "store %ld %ld", m - mappings, at);
	else say(m->at[at], "load %ld %ld", m - mappings, at);
}

/* Signals and processes. A child acts only when it is given the turn, and the first process waits meanwhile. */

static struct child { int pid, has_ended, turns[2], done; } children[CHILDREN];
static int is_child;
static volatile long handled;

static void handle(int number, siginfo_t *info, void *context) { handled = handled % 1000000000000 * 1000 + number * 10 + (info->si_code & 7); }

static int any_signal(void) { return ANY(SIGUSR1, SIGUSR1, SIGUSR2, SIGTERM, SIGPIPE, SIGCHLD, SIGWINCH, 40, 40); }

static void do_signals(void) {
	struct sigaction old, next = {.sa_sigaction = (void *)ANY((long)SIG_DFL, (long)SIG_IGN, (long)handle, (long)handle)};
	int number = any_signal(), how = below(3);
	sigset_t set = {0}, before = {0};
	next.sa_flags = SA_SIGINFO | ANY(0, SA_RESTART, SA_NODEFER, SA_RESETHAND), sigaddset(&next.sa_mask, any_signal()), sigaddset(&set, number);
	switch (is_child ? below(5) : 4) {
	case 0:
		sigaction(number, &next, &old);
		say(old.sa_sigaction == handle ? 2 : (long)old.sa_handler, "sigaction %d %#x: %#x %lx", number, next.sa_flags, old.sa_flags, *(long *)&old.sa_mask);
		break;
	case 1: sigprocmask(how, &set, &before), say(*(long *)&before, "sigprocmask %d %d", how, number); break;
	case 2: say(0, "raise %d %d", number, how), how ? kill(getpid(), number) : raise(number); break;
	case 3: say(sigtimedwait(&set, 0, &(struct timespec){0}), "sigtimedwait %d", number); break;
	}
	sigpending(&set), say(handled, "handled, with %lx pending", *(long *)&set), handled = 0;
}

static void play(int calls);

/* give_turn returns when the child has handled its signals and made its calls, or has ended. */
static void give_turn(struct child *c, char calls) {
	siginfo_t info;
	if (!c->pid || c->has_ended || write(c->turns[1], &calls, 1) != 1 || TEMP_FAILURE_RETRY(read(c->done, &calls, 1)) == 1) return;
	TEMP_FAILURE_RETRY(waitid(P_PID, c->pid, &info, WEXITED | WNOWAIT));
	c->has_ended = 1, say(info.si_status, "ended %ld %d", c - children, info.si_code);
}

static void own_pipe(int ends[2]) {
	if (pipe(ends)) abort();
	for (int i = 0, low; i < 2; i++) low = ends[i], ends[i] = fcntl(low, F_DUPFD, OWN_FDS), close(low);
}

static void forget(struct child *c) {
	if (c->pid) close(c->turns[0]), close(c->turns[1]), close(c->done);
	*c = (struct child){0};
}

static void start(struct child *c) {
	int done[2], seed = below(1 << 30);
	char calls;
	own_pipe(c->turns), own_pipe(done);
	if ((c->pid = fork()) < 0) abort();
	if (c->pid) return c->done = done[0], close(done[1]), say(0, "fork %ld", c - children), give_turn(c, 0);
	int turns = c->turns[0];
	is_child = 1, chance = seed, close(c->turns[1]);
	for (int i = 0; i < CHILDREN; i++) forget(children + i);
	while (TEMP_FAILURE_RETRY(read(turns, &calls, 1)) == 1 && (play(calls), write(done[1], &calls, 1) == 1)) continue;
	_exit(0);
}

static void do_child(void) {
	struct child *c = children + below(CHILDREN);
	if (is_child && !below(12)) _exit(below(3));
	else if (!is_child && !c->pid) start(c);
	else if (!is_child) say(0, "turn of %ld", c - children), give_turn(c, 10), say(0, "end of turn");
}

/* which names a process, group or session by the child whose ID it has. */
static int which(int id) {
	for (int i = 0; i < CHILDREN; i++)
		if (id > 0 && children[i].pid == id) return 10 + i;
	return id > 0 ? 1 : id;
}

static void do_kill(void) {
	struct child *c = children + below(CHILDREN);
	int number = below(4) ? any_signal() : ANY(0, SIGKILL), sign = ANY(1, 1, -1);
	if (c->pid) say(kill(sign * c->pid, number), "kill %ld %d %d", c - children, sign, number);
	for (int i = 0; i < CHILDREN; i++) give_turn(children + i, 0);
	if (sign < 0 && !is_child) handled = 0; /* two children that end at once may raise one SIGCHLD */
}

static void do_wait(void) {
	struct child *c = children + below(CHILDREN);
	siginfo_t info;
	int status = 0;
	if (!c->pid || below(3)) return (void)say(waitid(c->pid ? P_PGID : P_ALL, c->pid, &info, WEXITED | WNOHANG | WNOWAIT) ?: info.si_signo, "waitid %ld", c - children);
	if (say(which(waitpid(c->pid, &status, WNOHANG)), "waitpid %ld", c - children) > 0) say(status, "status"), forget(c);
}

static void do_group(void) {
	struct child *c = children + below(CHILDREN), *leader = children + below(CHILDREN);
	if (is_child) below(2) ? say(which(setsid()), "setsid") : say(setpgid(0, 0), "setpgid");
	if (!c->pid) return;
	if (below(2)) say(setpgid(c->pid, leader->pid), "setpgid %ld %d", c - children, which(leader->pid));
	say(which(getpgid(c->pid)), "getpgid %ld", c - children), say(which(getsid(c->pid)), "getsid %ld", c - children);
}

#include "self.h"

/* Each sequence has only some of these, so that it goes deep. It has all of the first few. */
enum { ALWAYS = 4 };
static void (*const all_moves[])(void) = {
	do_open, do_write, do_read, do_stat,
	do_open, do_close, do_dup, do_flags, do_open_directory, do_open_path, do_reopen, do_access, do_mkdir, do_mkdir, do_mkfifo, do_remove, do_remove, do_remove,
	do_rename, do_rename, do_link, do_symlink, do_readlink, do_chmod, do_chdir, do_list, do_seek, do_truncate, do_copy, do_copy, do_pipe, do_socket,
	do_eventfd, do_poll, do_epoll, do_flock, do_lock, do_lock, do_map, do_touch, do_touch, do_touch, do_touch,
	do_signals, do_signals, do_signals, do_child, do_child, do_kill, do_wait, do_group,
};
/* These need many steps of their own kind before anything can go wrong, so they have sequences to themselves. */
static void (*const on_mappings[])(void) = {do_open, do_write, do_read, do_truncate, do_close, do_remove, do_rename, do_child, do_map, do_touch, do_touch, do_touch, do_touch, do_touch, do_touch, do_touch};
static void (*const on_processes[])(void) = {do_signals, do_signals, do_signals, do_child, do_kill, do_wait, do_group};
static void (*const on_itself[])(void) = {
	do_name, do_name, do_status, do_status, do_environ, do_auxv, do_limits, do_maps, do_mincore, do_mincore, do_ask, do_inherited, do_chmod, do_signals, do_child, do_child, do_wait, do_group,
};
enum { FIRST_SEED_ON_ITSELF = 1000000 };
static void (*moves[COUNT(all_moves)])(void);
static int move_count;

static void play(int calls) {
	while (calls-- > 0) moves[below(move_count)]();
}

static int look_at(const char *path, const struct stat *s, int kind, struct FTW *place) {
	char data[2 * PAGE];
	int fd = open(path, O_RDONLY);
	return read(fd, data, sizeof data), close(fd), 0;
}

/* A negative seed plays among the lab's files, and an empty one only shows those to a trial. A second argument says that this is the real kernel. */
int main(int argc, char **argv) {
	uint32_t third_version[2] = {0x20080522}, no_capabilities[6] = {0};
	if (argc > 2 && syscall(SYS_capset, third_version, no_capabilities)) return 1;
	if (argc > 2 && setsid() < 0) return 1; /* the session that it inherits may have the ID 0, as under a bare init */
	for (int fd = FIRST_FD; fd < OWN_FDS; fd++) close(fd);
	for (int i = 0; i < 100; i++) sigaction(any_signal(), &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, 0);
	sigprocmask(SIG_SETMASK, &(sigset_t){0}, 0), umask(022);
	counts = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	if (!*argv[1]) return nftw(".", look_at, 8, FTW_PHYS);
	if ((*argv[1] == '-' ? chdir("lab") : mkdir("top-of-calls", 0700)) || chmod("top-of-calls", 0700) || chdir("top-of-calls") || stat(".", &top)) return 1;
	chance = atol(argv[1]), chance = below(-1);
	odd_paths = ANY(3, 10, 1000), odd_modes = ANY(4, 1000, 1000);
	for (int i = 0; i < COUNT(all_moves); i++)
		if (i < ALWAYS || below(5) < 2) moves[move_count++] = all_moves[i];
	if (labs(atol(argv[1])) % 16 == 12) memcpy(moves, on_mappings, sizeof on_mappings), move_count = COUNT(on_mappings);
	if (labs(atol(argv[1])) % 16 == 13) memcpy(moves, on_processes, sizeof on_processes), move_count = COUNT(on_processes);
	if (atol(argv[1]) >= FIRST_SEED_ON_ITSELF) memcpy(moves, on_itself, sizeof on_itself), move_count = COUNT(on_itself);
	play(CALLS);
	for (int i = 0; i < CHILDREN; i++) forget(children + i);
	while (TEMP_FAILURE_RETRY(wait(0)) > 0) continue;
}
