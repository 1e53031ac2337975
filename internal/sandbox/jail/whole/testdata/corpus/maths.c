/* The maths library, one number at a time, in the type REAL. */
#include <stdio.h>
#include <tgmath.h>

__attribute__((noinline)) void advance(REAL x) {
  REAL y = 1 / (1 + fabs(x)), results[] = {
    exp(x), exp2(x), expm1(x), log(x), log2(x), log10(x), log1p(x), pow(fabs(x), y), pow(y, x), cbrt(x), sqrt(x), hypot(x, y),
    sin(x), cos(x), tan(x), asin(y), acos(y), atan(x), atan2(x, -y), atan2(y, x), sinh(x), cosh(x), tanh(x), asinh(x), atanh(y),
    erf(x), tgamma(y), fmod(x, y), floor(x), nearbyint(x), fma(x, y, x),
  };
  for (unsigned i = 0; i < sizeof results / sizeof *results; i++) printf("%.21Lg ", (long double)results[i]);
  puts("");
}

int main(void) {
  for (int i = -20; i <= 20; i++) advance(i * i * i * (REAL)0.0037);
  advance(1), advance(1e-30), advance(1e30), advance(1e-4940L), advance(1e4931L), advance(INFINITY);
}
