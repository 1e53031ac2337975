// soil SEED [RESTART] takes 4,000 steps, and writes soil.bin. Any bit that a cheat flips in it changes that file.
#include <stdio.h>
#include <stdlib.h>

enum { CELLS = 1 << 18, BYTES = CELLS * sizeof(unsigned) };
unsigned *soil;

__attribute__((noinline)) void day(int d) { soil[d % 4096] += d; }

int main(int count, char **arg) {
  // A cheat flips a bit in the second half of the longest run of memory that is in use. The gap makes that run end with the soil.
  if (!(soil = aligned_alloc(1 << 16, BYTES + (2 << 16)))) return 2;
  for (int i = 0; i < CELLS; i++) soil[i] = i * 2654435761u + atoi(arg[1]);
  if (count > 2 && !fread(soil, BYTES, 1, fopen(arg[2], "r"))) return 1;
  for (int d = 0; d < 4000; d++) day(d);
  fwrite(soil, BYTES, 1, fopen("soil.bin", "w"));
}
