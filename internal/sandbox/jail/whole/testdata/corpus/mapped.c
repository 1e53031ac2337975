/* Files that are mapped with MAP_SHARED, as NumPy's memmap and SQLite use them, and the calls of language runtimes. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096 };
#define SHOW(call) (errno = 0, result = (call), printf("%s: %ld %s\n", #call, result, strerror(errno)))
static long result;
static int file, set, event;
static char *map, byte;

static void write_both_ways(void) {
  file = open("field", O_RDWR | O_CREAT, 0644);
  SHOW(ftruncate(file, 3 * PAGE + 100));
  map = mmap(0, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, PAGE);
  map[5] = 1, map[6] = 2, map[PAGE] = 3, map[2 * PAGE + 50] = 4, map[2 * PAGE + 60] = 5;
}

static void read_both_ways(void) {
  SHOW(pread(file, &byte, 1, PAGE + 5) == 1 ? byte : -1);
  SHOW(pwrite(file, "\7", 1, PAGE + 7) == 1 ? 10 * map[6] + map[7] : -1);
  SHOW(((char *)mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 2 * PAGE))[0]);
}

static void cut(void) {
  SHOW(ftruncate(file, 3 * PAGE + 55) == 0 ? 10 * map[2 * PAGE + 50] + map[2 * PAGE + 60] : -1);
  map[PAGE + 1] = 8;
  SHOW(munmap(map + PAGE, PAGE) || close(file) || rename("field", "renamed"));
}

static void leave_mapped(void) {
  map[9] = map[2 * PAGE + 9] = 9;
  file = open("scratch", O_RDWR | O_CREAT, 0644);
  SHOW(unlink("scratch") || ftruncate(file, PAGE));
  *(char *)mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) = 1;
  close(file);
}

static void watch(void) {
  struct epoll_event wanted = {EPOLLIN, {.u64 = 77}};
  set = epoll_create1(EPOLL_CLOEXEC), event = eventfd(0, 0), file = open("renamed", O_RDONLY);
  SHOW(epoll_ctl(set, EPOLL_CTL_ADD, file, &wanted));
  SHOW(epoll_ctl(set, EPOLL_CTL_MOD, event, &wanted));
  SHOW(epoll_ctl(set, EPOLL_CTL_ADD, event, &wanted));
  SHOW(epoll_ctl(set, EPOLL_CTL_ADD, event, &wanted));
  SHOW(epoll_wait(set, &wanted, 1, 2));
}

static void *signal_later(void *nothing) { return usleep(2000), eventfd_write(event, 1), nothing; }

static void wake(void) {
  struct epoll_event found[2];
  pthread_t thread;
  pthread_create(&thread, 0, signal_later, 0);
  SHOW(epoll_wait(set, found, 2, -1) == 1 ? found->data.u64 + found->events : -1);
  pthread_join(thread, 0);
  SHOW(close_range(event, ~0U, 0) || epoll_wait(set, found, 2, 0) || close(file) == 0);
  uid_t real, effective, saved;
  SHOW(getresuid(&real, &effective, &saved) || setuid(getuid()) || seteuid(effective));
}

static void rename_directories(void) {
  SHOW(mkdir("a", 0777) || mkdir("a/b", 0777) || mkdir("empty", 0777) || (file = creat("a/b/c", 0644)) < 0);
  SHOW(rename("a", "a/b/d"));
  SHOW(rename("a", "renamed"));
  SHOW(rename("empty", "a"));
  SHOW(rename("a", "nowhere/a"));
  SHOW(rename("a", "empty") || write(file, "moved", 5) != 5 || close(file) || access("empty/b/c", F_OK) || access("a", F_OK) == 0);
  SHOW(rename("empty/b/c", "c") || rmdir("empty/b") || rmdir("empty"));
}

static void name_safely(void) {
  SHOW(link("c", "renamed"));
  SHOW(link("c", "d") || unlink("c"));
  char name[32];
  snprintf(name, sizeof name, "/corpus-%d", getpid());
  sem_t *lock = sem_open(name, O_CREAT | O_EXCL, 0600, 1);
  SHOW(sem_unlink(name) || sem_wait(lock) || sem_trywait(lock) == 0);
}

/* As Python runs a command. This one is absent both in the jail and outside. */
static void spawn(void) {
  int ends[2], status;
  pid_t child = pipe(ends) ? -1 : vfork();
  if (child == 0) close(ends[0]), dup2(0, 1), execl("/nonexistent/uname", "uname", NULL), _exit(write(ends[1], &errno, 1) + 40);
  SHOW(close(ends[1]) == 0 && read(ends[0], &byte, 1) == 1 ? byte : -1);
  SHOW(waitpid(child, &status, 0) == child ? WEXITSTATUS(status) : -1);
  printf("%d\n", posix_spawn(&child, "/nonexistent/lscpu", 0, 0, (char *[]){"lscpu", 0}, environ));
  SHOW(wait(&status));
}

__attribute__((noinline)) void advance(int step) {
  void (*parts[])(void) = {write_both_ways, read_both_ways, cut, leave_mapped, watch, wake, spawn, rename_directories, name_safely};
  if (step < 9) parts[step]();
}

int main(void) {
  for (int step = 0; step < 12; step++) advance(step);
}
