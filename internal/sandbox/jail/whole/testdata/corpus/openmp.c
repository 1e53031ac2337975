/* OpenMP on four threads, with each kind of construct. Its sums are exact, so their order does not matter. */
#include <omp.h>
#include <stdio.h>

enum { N = 64, STEPS = 8 };
static double field[N][N], next[N][N];
static long sum, order, tasks, wave[N];
static omp_lock_t lock;

__attribute__((noipa)) void advance(void) {
#pragma omp parallel
  {
#pragma omp for
    for (int i = 1; i < N - 1; i++)
      for (int j = 1; j < N - 1; j++) next[i][j] = 0.25 * (field[i - 1][j] + field[i + 1][j] + field[i][j - 1] + field[i][j + 1]) + (i == j);
#pragma omp for schedule(dynamic, 3) reduction(+ : sum)
    for (int i = 0; i < N; i++)
      for (int j = 0; j < N; j++) sum += 1000 * (field[i][j] = next[i][j]);
#pragma omp for ordered schedule(static, 1)
    for (int i = 0; i < 9; i++)
#pragma omp ordered
      order = order * 3 % 1000003 + i;
#pragma omp for ordered(1) schedule(static, 1)
    for (int i = 1; i < 9; i++) {
#pragma omp ordered depend(sink : i - 1)
      wave[i] += wave[i - 1] + i;
#pragma omp ordered depend(source)
    }
#pragma omp single
    for (int i = 0; i < 20; i++)
#pragma omp task
#pragma omp critical
      tasks += i;
    omp_set_lock(&lock);
    tasks += omp_get_thread_num() * omp_get_num_threads();
    omp_unset_lock(&lock);
  }
}

int main(void) {
  omp_set_num_threads(4), omp_init_lock(&lock);
  for (int step = 0; step < STEPS; step++) advance(), printf("%a %ld %ld %ld %ld\n", field[9][8], sum, order, wave[8], tasks);
}
