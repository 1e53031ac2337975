/* Gravity in single precision. With -Ofast, the compiler itself uses rsqrtps and rcpps. */
#include <math.h>
#include <stdio.h>

enum { BODIES = 64 };
static float x[BODIES], y[BODIES], u[BODIES], v[BODIES];

__attribute__((noinline)) void advance(float dt) {
  for (int i = 0; i < BODIES; i++) {
    float ax = 0, ay = 0;
    for (int j = 0; j < BODIES; j++) {
      float dx = x[j] - x[i], dy = y[j] - y[i], squared = dx * dx + dy * dy + 1, pull = 1 / sqrtf(squared) / squared;
      ax += dx * pull, ay += dy * pull;
    }
    u[i] += dt * ax, v[i] += dt * ay;
  }
  for (int i = 0; i < BODIES; i++) x[i] += dt * u[i], y[i] += dt * v[i];
}

int main(void) {
  for (int i = 0; i < BODIES; i++) x[i] = 10 + i % 8, y[i] = 10 + i / 8;
  for (int step = 0; step < 30; step++) advance(0.01f);
  for (int i = 0; i < BODIES; i++) printf("%.9g %.9g\n", x[i], y[i]);
}
