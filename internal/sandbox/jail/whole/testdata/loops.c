/* Loops of every kind. A trial runs only `usual`, and so sees none of the others.
 * With -DPLUGIN, this is a library that has one. */
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef unsigned long word;

__attribute__((noipa)) word tight(word n) {
  word x = 1;
  while (n--) x = x * 6364136223846793005 + (x >> 33);
  return x;
}

#ifndef PLUGIN
/* Its inner loop is worth unrolling, and has branches within it and out of it. */
__attribute__((noipa)) static word usual(word n, word inner) {
  static const double weights[] = {0.5, 0.25};
  word x = 1;
  for (word round = 0; round < n / inner; round++) {
    double sum = 0;
    for (word i = 0; i < inner; i++) {
      x = x * 6364136223846793005 + 1;
      if (__builtin_expect_with_probability(i % 8 == 3, 1, 0.5)) __asm__ volatile("rol $7, %0" : "+r"(x));
      if (x >> 36 == 0) break;
      sum += weights[x >> 63] * 0.999;
    }
    x += sum;
  }
  return x;
}

/* No jump of this one goes back to an address that the code holds. */
static word interpreted(word n) {
  static void *volatile operations[] = {&&mix, &&count, &&end};
  word x = 1;
  goto *operations[0];
mix:
  x = x * 31 + n;
  goto *operations[1];
count:
  goto *operations[2 * (--n == 0)];
end:
  return x;
}

__attribute__((noipa, optimize("O1"))) static word recursive(word n) { return n < 2 ? n : recursive(n / 2) * 3 + recursive(n - n / 2); }

/* The carry lives all the way round this loop, a value lives below the stack pointer, and a table lies within the loop. */
word handWritten(word n);
__asm__("handWritten: mov %rdi, %rcx; mov $1, %eax; movq $5, -8(%rsp); clc\n"
        "1: adc -8(%rsp), %rax; mov %rax, -8(%rsp); jmp 3f\n"
        "2: .byte 0x48, 0x83, 0xf8, 0x01, 0x75, 0xf0, 0xe8, 0x33\n"
        "3: adc 2b(%rip), %rax; loop 1b; ret");

/* GCC writes code on the stack for these, both at the same address. */
#define NESTED(name, factor)                         \
  __attribute__((noipa)) static word name(word n) {  \
    word sum = 0;                                    \
    void add(word x) { sum = sum * factor + x; }     \
    void (*volatile call)(word) = add;               \
    for (word i = 0; i < n; i++) call(i);            \
    return sum;                                      \
  }
NESTED(nested, 3)
NESTED(nestedToo, 5)

int main(int argc, char **argv) {
  word n = atol(argv[2]), x = usual(1000000, 1000);
  FILE *log = fopen("log", "a"); /* a step that is taken again must not write twice */
  fprintf(log, "%lx\n", x), fflush(log);
#define PATH(name) if (!strcmp(argv[1], #name))
  PATH(usual) x = usual(n, 1000);
  PATH(wider) x = usual(n, n);
  PATH(tight) x = tight(n);
  PATH(interpreted) x = interpreted(n);
  PATH(recursive) x = recursive(n);
  PATH(handWritten) x = handWritten(n);
  PATH(nested) for (int i = 0; i < 2; i++) x += nested(n / 4) + nestedToo(n / 4);
  PATH(renested) while (n--) x = x * 7 + nested(2) + nestedToo(3);
  PATH(plugin) x = ((word(*)(word))dlsym(dlopen(argv[3], RTLD_NOW), "tight"))(n);
  PATH(calling) while (n--) x += lseek(fileno(log), n, SEEK_SET);
  PATH(endless) for (;;);
  printf("%lx\n", x);
}
#endif
