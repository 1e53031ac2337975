// The time step begins with a call through a pointer, and an exception passes through that call.
#include <cstdio>
#include <stdexcept>
int tries, steps;
static void upwind() { if (++tries % 3 == 0) throw std::runtime_error("the time step is too long"); }
void (*scheme)() = upwind;
extern "C" __attribute__((noinline)) void advance() { scheme(); steps++; }
int main() {
  while (steps < 10) try { advance(); } catch (std::exception &e) { puts(e.what()); }
}
