/* It prints constants whose bytes are those of cpuid. */
#include <stdio.h>

static const int table[200] = {[50] = 41487, [101] = 41487};

__attribute__((noinline)) void advance(int i) {
  if (table[i]) printf("%d ", table[i]);
}

int main(void) {
  for (int i = 0; i < 200; i++) advance(i);
}
