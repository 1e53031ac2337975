/* FFTW's default planner times its candidates, and repeats until the clock has moved. */
#include <stdio.h>
void *fftw_plan_dft_1d(int, void *, void *, int, unsigned), fftw_execute(void *);
static double in[128], out[128];

/* The transform of one spike is exact, whichever plan wins. */
__attribute__((noinline)) void advance(void *plan) { in[0] += 1, fftw_execute(plan), in[0] += out[10] / 64; }

int main(void) {
  enum { FORWARD = -1, MEASURE = 0 };
  void *plan = fftw_plan_dft_1d(64, in, out, FORWARD, MEASURE);
  for (int i = 0; i < 128; i++) in[i] = 0;
  for (int i = 0; i < 100; i++) advance(plan);
  printf("%a\n", in[0]);
}
