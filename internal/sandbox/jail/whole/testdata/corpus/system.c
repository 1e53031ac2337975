/* What a C program may ask of Linux. It prints only what is the same on any real one. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#define SHOW(value) printf("%s: %ld\n", #value, (long)(value))

static double seconds(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec + 1e-9 * t.tv_nsec;
}

static void clocks(void) {
  double began = seconds(CLOCK_MONOTONIC);
  usleep(20000), poll(0, 0, 10), select(0, 0, 0, 0, &(struct timeval){0, 10000});
  SHOW(seconds(CLOCK_MONOTONIC) - began >= 0.04);
  for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 100;) continue;
  struct tms used;
  SHOW(times(&used) > 0);
  struct timeval now;
  gettimeofday(&now, 0);
  SHOW(labs(time(0) - now.tv_sec) <= 1 && gmtime(&now.tv_sec)->tm_year >= 100);
  SHOW(seconds(CLOCK_PROCESS_CPUTIME_ID) < 60);
  struct timespec end = {now.tv_sec + (now.tv_usec + 30000) / 1000000, (now.tv_usec + 30000) % 1000000 * 1000};
  pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t never = PTHREAD_COND_INITIALIZER;
  pthread_mutex_lock(&lock);
  SHOW(pthread_cond_timedwait(&never, &lock, &end));
  SHOW(seconds(CLOCK_REALTIME) >= end.tv_sec + 1e-9 * end.tv_nsec);
}

static void handler(int signal) { exit(signal); }

static void signals(void) {
  sigset_t set;
  SHOW(signal(SIGUSR1, handler) == SIG_DFL && signal(SIGUSR1, SIG_IGN) == handler && raise(SIGUSR1) == 0);
  sigemptyset(&set), sigaddset(&set, SIGTERM), sigprocmask(SIG_BLOCK, &set, 0), sigemptyset(&set);
  SHOW(sigprocmask(SIG_SETMASK, 0, &set) == 0 && sigismember(&set, SIGTERM));
  umask(077);
  SHOW(umask(022));
}

static void machine(void) {
  char line[256], program[256];
  long resident = 0;
  for (FILE *status = fopen("/proc/self/status", "r"); fgets(line, sizeof line, status);) sscanf(line, "VmRSS: %ld", &resident);
  SHOW(resident > 0 && sysconf(_SC_PHYS_PAGES) > 1000 && sysconf(_SC_NPROCESSORS_ONLN) >= 1 && sysconf(_SC_NPROCESSORS_CONF) >= 1);
  SHOW(readlink("/proc/self/exe", program, sizeof program) > 0 && program[0] == '/');
  pthread_attr_t attributes;
  size_t size;
  char *stack;
  SHOW(pthread_getattr_np(pthread_self(), &attributes) == 0 && pthread_attr_getstack(&attributes, (void **)&stack, &size) == 0);
  SHOW(stack < line && line < stack + size);
  struct statvfs disk;
  SHOW(statvfs(".", &disk) == 0 && disk.f_bavail > 0);
  SHOW(isatty(1));
}

static void memory(void) {
  char *pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("/dev/zero", O_RDWR), 0);
  pages[5000] = 7;
  pages = mremap(pages, 8192, 1 << 20, MREMAP_MAYMOVE);
  SHOW(pages[5000] + pages[500000]);
}

static int removed(const char *name, const struct stat *about, int type, struct FTW *where) { return remove(name); }

static void directories(void) {
  char scratch[] = "/tmp/corpus-XXXXXX", name[300];
  SHOW(mkdir("/tmp", 0777) < 0 && errno == EEXIST && mkdtemp(scratch));
  for (int i = 0; i < 400; i++) snprintf(name, sizeof name, "%s/%0200d", scratch, i), close(creat(name, 0600));
  int regular = 0;
  DIR *dir = opendir(scratch);
  for (struct dirent *entry; (entry = readdir(dir));) /* more than one buffer's worth, removed while it is read */
    if (entry->d_type == DT_REG) regular += unlinkat(dirfd(dir), entry->d_name, 0) == 0;
  SHOW(regular);
  SHOW(nftw(scratch, removed, 4, FTW_DEPTH) == 0 && access(scratch, F_OK) < 0);
}

static void files(void) {
  int file = open("data", O_RDWR | O_CREAT, 0644), left;
  SHOW(posix_fallocate(file, 0, 100));
  SHOW(pwritev(file, (struct iovec[]){{"ab", 2}, {"cd", 2}}, 2, 10));
  SHOW(lseek(file, 40, SEEK_SET) == 40 && ioctl(file, FIONREAD, &left) == 0 ? left : -1);
  SHOW(((char *)mmap(0, 100, PROT_READ, MAP_SHARED, file, 0))[12]);
  SHOW(poll(&(struct pollfd){file, POLLIN}, 1, -1));
}

/* A coroutine whose stack is an array on the main one. While it runs, main's frames lie below the stack pointer. */
static ucontext_t outer, inner;

__attribute__((noinline)) void advance(int step) {
  void (*parts[])(void) = {clocks, signals, machine, memory, directories, files};
  if (step < 6) parts[step]();
}

static void coroutine(void) {
  for (int step = 0; step < 12; step++) advance(step);
}

__attribute__((noinline)) static int run(void) {
  volatile int kept = 41;
  swapcontext(&outer, &inner);
  return kept + 1;
}

int main(void) {
  char stack[1 << 17];
  getcontext(&inner);
  inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack}, inner.uc_link = &outer;
  makecontext(&inner, coroutine, 0);
  SHOW(run());
}
