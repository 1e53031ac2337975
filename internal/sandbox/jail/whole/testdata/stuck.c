/* Threads that cannot finish. The first argument says why. */
#include <immintrin.h>
#include <pthread.h>
#include <sched.h>
#include <string.h>
#include <unistd.h>

static const char *deed;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static volatile int never;
static int ends[2];

static int is(const char *name) { return strcmp(deed, name) == 0; }

__attribute__((noipa)) void spin_on_flag(void) { while (!never) {} }
__attribute__((noipa)) void spin_and_count(void) { for (long passes = 0; !never && passes < 1L << 40; passes++) _mm_pause(); }

/* The jail cannot see that this is a spin. Its steps end at different places. */
__attribute__((noipa)) int is_set(int pass) { return pass % 3 == 7 || never; }
__attribute__((noipa)) void spin_on_calls(void) { for (int pass = 0; !is_set(pass); pass = (pass + 1) % 5) {} }

/* It looks like a spin, but is entered in the middle and leaves before it has made a whole pass. */
__attribute__((noipa)) void go_back_once(void) {
  __asm__ volatile("jmp 2f; 1: cmpl $0, %0; je 3f; 2: cmpl $0, %0; je 1b; 3:" ::"m"(never));
}

/* Linux keeps the flags across a system call, and Rust's compiler may rely on that. Here they are read late, and with no jump. */
#define KEEPS_FLAGS(number, first, second) ({ \
  char kept; \
  __asm__ volatile("xor %%edx, %%edx; stc; mov $" #number ", %%eax; syscall; mov %%rax, %%rcx; " \
                   "jmp 1f; ud2; 1: xorps %%xmm0, %%xmm0; .rept 40; not %%rcx; .endr; adc %%edx, %%edx; mov %%dl, %0" \
                   : "=r"(kept) : "D"(first), "S"(second) : "rax", "rcx", "rdx", "r11", "xmm0", "memory"); \
  kept; })
__attribute__((noipa)) int futex_keeps_flags(void) { return KEEPS_FLAGS(202, &never, 1); }
__attribute__((noipa)) int time_keeps_flags(void) { return KEEPS_FLAGS(201, 0, 0); }
__attribute__((noipa)) int yield_keeps_flags(void) { return KEEPS_FLAGS(24, 0, 0); }

__attribute__((noipa)) int recurse(int kibibytes) {
  volatile char frame[1024];
  for (int i = 0; i < sizeof frame; i++) frame[i] = 1;
  return kibibytes ? recurse(kibibytes - 1) + frame[0] : 0;
}

static void *other(void *nothing) {
  if (is("lock")) pthread_mutex_lock(&lock);
  if (is("pipe") || is("cancel")) never = read(ends[0], &nothing, 1);
  if (is("spin")) spin_on_flag();
  if (is("overflow")) recurse(80);
  if (is("calls")) pause();
  if (is("woken late")) sleep(3);
  if (is("once") || is("woken") || is("woken late")) never = 1;
  if (is("fork")) fork(), pause();
  return nothing;
}

__attribute__((noipa)) void advance(void) {
  pthread_t thread;
  pthread_attr_t small;
  pthread_attr_init(&small), pthread_attr_setstacksize(&small, 64 << 10);
  pthread_mutex_lock(&lock), pipe(ends);
  if (is("alone")) pthread_mutex_lock(&lock);
  if (is("unread")) close(ends[0]), write(ends[1], "x", 1);
  if (is("flags alone")) _exit(!futex_keeps_flags() | !time_keeps_flags() << 1 | !yield_keeps_flags() << 2);
  pthread_create(&thread, &small, other, 0);
  if (is("flags")) _exit(!yield_keeps_flags());
  while (is("crowd")) pthread_create(&thread, &small, (void *(*)(void *))pause, 0);
  if (is("spin")) spin_and_count();
  if (is("calls") || is("woken") || is("woken late")) spin_on_calls();
  if (is("once")) go_back_once(), _exit(never);
  if (is("cancel")) sleep(1), pthread_cancel(thread);
  pthread_join(thread, 0);
}

int main(int count, char **values) { deed = values[1], advance(); }
