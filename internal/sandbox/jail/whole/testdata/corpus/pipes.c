/* Pipes and eventfds between threads, with poll and select. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BYTES = 300000, BLOCK = 50000 };
static int ends[2], event;
static unsigned char sent[BYTES], block[BLOCK];
static unsigned long sum;

#define SHOW(call) (errno = 0, result = (call), printf("%s: %ld %s\n", #call, result, strerror(errno)))
static __thread long result;

/* A step ends here, with the pipe full and its writer halfway through a call. */
__attribute__((noipa)) void advance(long n) {
  for (long i = 0; i < n; i++) sum = sum * 31 + block[i];
}

static void *produce(void *nothing) {
  for (int i = 0; i < BYTES; i++) sent[i] = i * i >> 5;
  struct iovec parts[] = {{sent, 70000}, {sent + 70000, 0}, {sent + 70000, 80000}};
  usleep(2000);
  long written = writev(ends[1], parts, 3);
  written += write(ends[1], sent + written, BYTES - written);
  close(ends[1]);
  usleep(2000), eventfd_write(event, written);
  return nothing;
}

static int events(int descriptor, int milliseconds) {
  struct pollfd watch = {descriptor, POLLIN | POLLOUT};
  poll(&watch, 1, milliseconds);
  return watch.revents;
}

static int selected(int descriptor, struct timeval *timeout) {
  fd_set set;
  FD_ZERO(&set);
  FD_SET(descriptor, &set);
  int found = select(descriptor + 1, &set, 0, 0, timeout);
  return 10 * found + FD_ISSET(descriptor, &set);
}

int main(void) {
  pthread_t producer;
  struct stat about;
  struct timeval brief = {0, 3000};
  eventfd_t count;
  int waiting;
  SHOW(pipe(ends));
  SHOW((fstat(ends[0], &about), S_ISFIFO(about.st_mode)));
  SHOW(lseek(ends[0], 0, SEEK_SET));
  SHOW(write(ends[0], "x", 1));
  SHOW(events(ends[0], 3));
  SHOW(selected(ends[0], &brief) + brief.tv_usec);
  event = eventfd(0, EFD_CLOEXEC);
  pthread_create(&producer, 0, produce, 0);
  SHOW(selected(ends[0], 0));
  FILE *stream = fdopen(ends[0], "r");
  for (long n; (n = fread(block, 1, BLOCK, stream)) > 0;) advance(n);
  SHOW(sum);
  SHOW(events(ends[0], -1));
  SHOW((eventfd_read(event, &count), count));
  pthread_join(producer, 0), fclose(stream);

  SHOW(pipe2(ends, O_NONBLOCK));
  SHOW(read(ends[0], block, 1));
  SHOW(write(ends[1], sent, BYTES));
  SHOW(write(ends[1], sent, 1));
  SHOW(events(ends[1], 0));
  SHOW((ioctl(ends[0], FIONREAD, &waiting), waiting));
  SHOW(fcntl(ends[1], F_GETFL));
  signal(SIGPIPE, SIG_IGN), close(ends[0]);
  SHOW(events(ends[1], 0));
  SHOW(write(ends[1], "x", 1));

  SHOW(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
  SHOW((fstat(ends[0], &about), S_ISSOCK(about.st_mode)));
  for (int from = 0; from < 2; from++) {
    SHOW(send(ends[from], "xy", 2, 0));
    SHOW(recv(ends[from], block, 9, 0));
    SHOW(events(ends[from], 0));
    SHOW(events(ends[!from], 0));
    SHOW(read(ends[!from], block, 9));
  }
  close(ends[0]);
  SHOW(events(ends[1], 0));
  SHOW(recv(ends[1], block, 9, 0));
  SHOW(send(ends[1], "x", 1, 0));
  close(ends[1]);

  event = eventfd(2, EFD_SEMAPHORE | EFD_NONBLOCK);
  for (int i = 0; i < 3; i++) SHOW(read(event, &count, sizeof count) + 100 * count);
  SHOW(read(event, &count, 1));
}
