// Takes about 32 MiB in the way that its argument names.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 32 << 20 };

static char *map(long size) { return mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

static void fill(volatile char *p, long size) {
  for (long i = size - 1; i >= 0; i -= 4096) p[i] = 1;
}

int main(int n, char **v) {
  const char *how = n > 1 ? v[1] : "";
  if (!strcmp(how, "brk, then mmap")) {
    fill(sbrk(SIZE), SIZE), sbrk(-SIZE), fill(map(SIZE), SIZE);
  } else if (!strcmp(how, "stack")) {
    fill(alloca(SIZE / 2), SIZE / 2);
  } else if (!strcmp(how, "read")) {
    return read(open("/dev/zero", O_RDONLY), map(SIZE), SIZE) <= 0;
  } else if (!strcmp(how, "mremap")) {
    char *p = map(SIZE);
    fill(p, SIZE), mremap(p, SIZE, SIZE + 4096, MREMAP_MAYMOVE);
  } else if (!strcmp(how, "fork")) {
    fill(map(SIZE), SIZE);
    if (fork()) wait(0);
  } else if (!strcmp(how, "each of many frees it")) {
    for (int i = 0; i < 20; i++) {
      char *p = map(SIZE);
      p[0] = 1, munmap(p, SIZE);
      if (fork()) return wait(0) < 0;
    }
  }
  getppid();
}
