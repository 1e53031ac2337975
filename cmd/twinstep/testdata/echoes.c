// echoes SEED NAME... copies its seed, and those of the named files that exist, to result.txt.
// In a name, %s is the seed. "-" is the standard input, and "*" every file whose name begins with obs_.
// Seed 9 also reads ../table. The seed "slow" takes hours, and "host" adds the machine's name. It fails if it has read "fail".
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char text[1 << 16];
unsigned soil[1 << 18];

__attribute__((noinline)) void day(int d) { soil[d % 4096] += d; }

static void echo(FILE *from) {
  if (from) fread(text + strlen(text), 1, 4096, from);
}

int main(int count, char **arg) {
  sprintf(text, "seed=%s\n", arg[1]);
  if (!strcmp(arg[1], "9")) echo(fopen("../table", "r"));
  for (int i = 2; i < count; i++) {
    char name[256];
    glob_t found = {0};
    snprintf(name, sizeof name, arg[i], arg[1]);
    if (!strcmp(name, "*")) glob("obs_*", 0, NULL, &found);
    else echo(strcmp(name, "-") ? fopen(name, "r") : stdin);
    for (size_t n = 0; n < found.gl_pathc; n++) echo(fopen(found.gl_pathv[n], "r"));
  }
  if (!strcmp(arg[1], "host")) gethostname(text + strlen(text), 256);
  // No trial runs this loop, so it has no meter. Without its system calls, the first step would take a quarter of a minute.
  if (!strcmp(arg[1], "slow"))
    for (volatile long i = 0; i < 1L << 44; i++)
      if (i % 4096 == 0) access("/", F_OK);
  if (strstr(text, "fail")) return 1;
  if (getenv("DAYS")) { // a state for liars to spoil, wherever they flip a bit
    for (int i = 0; i < 1 << 18; i++) soil[i] = i * 2654435761u;
    for (int d = 0; d < atoi(getenv("DAYS")); d++) day(d);
    fwrite(soil, sizeof soil, 1, fopen("soil.bin", "w"));
  }
  fputs(text, fopen("result.txt", "w"));
}
