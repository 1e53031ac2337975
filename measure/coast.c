/* An ordinary executable whose length, memory and output differ from job to job. It reads forcing.bin, which all jobs share. */
#include <stdio.h>
#include <stdlib.h>
__attribute__((noinline)) void time_step(const double *restrict now, double *restrict next, long cells) {
  /* Coupled logistic maps are chaotic, so no output compresses, and a flipped bit never fades. */
  for (long i = 1; i < cells - 1; i++) {
    double mixed = 0.98 * now[i] + 0.01 * (now[i - 1] + now[i + 1]);
#ifdef STEADY
    /* Each cell waits for the one before it. So the core is mostly idle, and a run is as quick when its other thread is busy. */
    mixed = 0.99 * mixed + 0.01 * next[i - 1];
#endif
    /* The turns keep the processor busy, so a run's time depends little on who else uses the memory. */
    for (int turn = 0; turn < 12; turn++) mixed = 3.97 * mixed * (1 - mixed);
    next[i] = mixed;
  }
}
int main(int argc, char **argv) {
  if (argc != 5) return fprintf(stderr, "usage: coast SEED STEPS CELLS OUTPUT_CELLS\n"), 2;
  unsigned long long x = strtoull(argv[1], 0, 10) * 2654435761u + 1;
  long steps = atol(argv[2]), cells = atol(argv[3]), saved = atol(argv[4]);
  double *now = malloc(cells * sizeof(double)), *next = malloc(cells * sizeof(double));
  FILE *forcing = fopen("forcing.bin", "rb");
  if (!now || !next || !forcing || saved > cells) return fprintf(stderr, "coast: cannot start\n"), 1;
  for (int c; (c = getc_unlocked(forcing)) != EOF;) x = x * 31 + c;
  for (long i = 0; i < cells; i++) x = x * 6364136223846793005u + 1442695040888963407u, next[i] = now[i] = (x >> 11) * 0x1p-53;
  for (long step = 0; step < steps; step++) {
    time_step(now, next, cells);
    double *old = now;
    now = next, next = old;
  }
  FILE *out = fopen("coast.bin", "wb");
  fwrite(now, sizeof(double), saved, out);
  return fclose(out);
}
