/* A model of a real one's size. Each step rewrites 100 MB of memory, and it leaves 10 MB of output. */
#include <stdio.h>
#include <stdlib.h>

enum { CELLS = 100 * 1000 * 1000 / sizeof(double), OUTPUT_CELLS = CELLS / 10, PASSES = 4 };

__attribute__((noinline)) void advance(double *cells) {
  for (int pass = 0; pass < PASSES; pass++)
    for (int i = 0; i < CELLS; i++) cells[i] = 3.9 * cells[i] * (1 - cells[i]);
}

int main(int argc, char **argv) {
  double *cells = malloc(CELLS * sizeof(double));
  for (int i = 0; i < CELLS; i++) cells[i] = (i + 1.0) / (CELLS + 2);
  for (int steps = atoi(argv[1]); steps > 0; steps--) advance(cells);
  FILE *out = fopen("cells.bin", "wb");
  fwrite(cells, sizeof(double), OUTPUT_CELLS, out);
  return fclose(out);
}
