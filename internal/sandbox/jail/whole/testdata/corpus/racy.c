/* Its answer depends on the order of its threads in every way that it can. */
#include <omp.h>
#include <sched.h>
#include <stdio.h>
#include <unistd.h>

static double field[1000], sum;
static volatile unsigned long unguarded;

__attribute__((noipa)) void advance(int i) { field[i] = 0.3 * (field[i - 1] + field[i + 1]) + 1.0 / (unguarded % 97 + 1); }

int main(void) {
#pragma omp parallel num_threads(4)
  for (int sweep = 0; sweep < 2; sweep++) {
#pragma omp for schedule(dynamic) reduction(+ : sum) nowait
    for (int i = 1; i < 30; i++) {
      unsigned long seen = unguarded;
      advance(i);
      if (seen % 3 == 0) sched_yield();
      if (seen % 7 == 1) usleep(seen % 500);
      unguarded = seen * 31 + omp_get_thread_num() + i, sum += field[i];
      printf("%d", omp_get_thread_num());
    }
  }
  printf("\n%a %lu\n", sum, unguarded);
}
