// Makes the system call that it is told to, in its fifth time step. planted_linux_test.go gives it bugs to find.
#include <stdlib.h>
#include <unistd.h>

static long call;
static volatile int calls;

__attribute__((noinline)) void advance(void) {
  if (++calls == 5) syscall(call, 7);
}

int main(int argc, char **argv) {
  call = atol(argv[1]);
  for (int i = 0; i < 200; i++) advance();
}
