/* POSIX threads. Whatever the order of the threads, it prints the same. */
#define _GNU_SOURCE
#include <errno.h>
#include <fenv.h>
#include <immintrin.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { THREADS = 4, ROUNDS = 3 };
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER, robust;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static pthread_rwlock_t shared = PTHREAD_RWLOCK_INITIALIZER;
static pthread_spinlock_t spinning;
static pthread_barrier_t barrier;
static sem_t finished;
static pthread_t first;
static long total, turn;
static volatile int baton, exchanged, passes;
static __thread long own = 7;
static char reports[THREADS][200];

/* A step ends here, while the other threads are in every kind of wait. */
__attribute__((noipa)) void advance(void) { total = total * 3 + turn; }

static int is_blocked(int signal) {
  sigset_t set;
  pthread_sigmask(SIG_BLOCK, 0, &set);
  return sigismember(&set, signal);
}

static void block(int signal) {
  sigset_t set;
  sigemptyset(&set), sigaddset(&set, signal), pthread_sigmask(SIG_BLOCK, &set, 0);
}

/* It keeps values in the x87's registers and in both halves of a vector while the others run. */
__attribute__((target("avx"))) static double pass_baton(long id) {
  long double extended = 1.0L / (id + 3);
  __m256d vector = _mm256_set_pd(id, 2 * id, 3, 4);
  for (int round = 0; round < ROUNDS; round++) {
    __asm__ volatile("" : "+t"(extended), "+x"(vector));
    if (round == 0)
      while (baton != id) passes++;
    else
      while (baton != round * THREADS + id) _mm_pause();
    __asm__ volatile("" : "+t"(extended), "+x"(vector));
    extended *= 1.1L, vector += vector, baton++;
  }
  return extended + vector[3] + vector[2] + vector[0];
}

static void *work(void *argument) {
  long id = (long)argument;
  int inherited = fegetround() == FE_UPWARD && is_blocked(SIGUSR1);
  fesetround(id % 2 ? FE_DOWNWARD : FE_UPWARD), own += id, errno = id;
  if (id == 2) block(SIGUSR2);
  for (int round = 0; round < ROUNDS; round++) {
    pthread_mutex_lock(&lock);
    while (turn % THREADS != THREADS - 1 - id) pthread_cond_wait(&changed, &lock);
    advance(), turn++;
    pthread_cond_broadcast(&changed), pthread_mutex_unlock(&lock);
    pthread_barrier_wait(&barrier);
    pthread_spin_lock(&spinning), sched_yield(), total += id, pthread_spin_unlock(&spinning);
    pthread_barrier_wait(&barrier);
    while (__atomic_exchange_n(&exchanged, 1, __ATOMIC_ACQUIRE)) {}
    sched_yield(), total += id, exchanged = 0;
    pthread_barrier_wait(&barrier);
    pthread_rwlock_wrlock(&shared), usleep(100), total += id, pthread_rwlock_unlock(&shared);
    pthread_barrier_wait(&barrier);
  }
  int kept = errno == id;
  double passed = pass_baton(id);
  volatile double third = 1;
  sprintf(reports[id], "%d %d %ld %d %d %a %a", inherited, kept, own, is_blocked(SIGUSR2), gettid() != getpid(), third / 3, passed);
  sem_post(&finished);
  return (void *)(id * id);
}

static void *die_with_lock(void *nothing) {
  pthread_mutex_lock(&robust), sem_post(&finished), usleep(1000);
  return nothing;
}

static void *outlive(void *nothing) {
  printf("the first thread ended: %d\n", pthread_join(first, 0));
  return nothing;
}

static struct timespec soon(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  t.tv_nsec += 20000000, t.tv_sec += t.tv_nsec / 1000000000, t.tv_nsec %= 1000000000;
  return t;
}

static int has_passed(clockid_t clock, struct timespec end) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec > end.tv_sec || t.tv_sec == end.tv_sec && t.tv_nsec >= end.tv_nsec;
}

int main(void) {
  pthread_t threads[THREADS], other;
  pthread_barrier_init(&barrier, 0, THREADS), pthread_spin_init(&spinning, 0), sem_init(&finished, 0, 0);
  fesetround(FE_UPWARD), block(SIGUSR1);
  for (long id = 0; id < THREADS; id++) pthread_create(&threads[id], 0, work, (void *)id);
  printf("alive %d, busy %s\n", pthread_kill(threads[0], 0), strerror(pthread_tryjoin_np(pthread_self(), 0)));
  for (long id = 0; id < THREADS; id++) {
    void *result;
    sem_wait(&finished), pthread_join(threads[id], &result);
    printf("%ld: %s\n", (long)result, reports[id]);
  }
  printf("%ld %ld %d\n", total, own, is_blocked(SIGUSR2));

  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes), pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST), pthread_mutex_init(&robust, &attributes);
  pthread_create(&other, 0, die_with_lock, 0), pthread_detach(other), sem_wait(&finished);
  puts(strerror(pthread_mutex_lock(&robust)));

  pthread_mutex_lock(&lock);
  for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_MONOTONIC; clock++) {
    struct timespec end = soon(clock);
    int result = pthread_cond_clockwait(&changed, &lock, clock, &end);
    printf("%s %d\n", strerror(result), has_passed(clock, end));
  }
  first = pthread_self();
  pthread_create(&other, 0, outlive, 0);
  pthread_exit(0);
}
