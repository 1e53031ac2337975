#include <stdio.h>
#include <stdlib.h>

static volatile unsigned long level;

__attribute__((noinline)) void day(void) {
	for (int i = 0; i < 200000; i++)
		level = level * 6364136223846793005u + 1;
}

/* With no days to run, it fails before its first step. */
int main(int argc, char **argv) {
	FILE *in = fopen("restart.in", "r");
	for (int c; in && (c = getc(in)) != EOF;)
		level = 31 * level + c;
	if (atoi(argv[1]) == 0)
		return 1;
	for (int i = 0; i < atoi(argv[1]); i++)
		day();
	return fprintf(fopen("restart.out", "w"), "%lu\n", level) < 0;
}
