/* member: a small model with an input and a restart.
 *
 *   member [SEED]
 *
 * Reads   input.nml and restart.bin, if they are there. Each holds a number.
 * Writes  restart.bin and result.nc, which hold 3 * restart + SEED + input.
 */
#include <stdio.h>
#include <stdlib.h>

static long number_in(const char *path) {
	long number = 0;
	FILE *file = fopen(path, "r");
	return file && fscanf(file, "%ld", &number) == 1 ? number : 0;
}

int main(int argc, char **argv) {
	long sum = 3 * number_in("restart.bin") + (argc > 1 ? atol(argv[1]) : 0) + number_in("input.nml");
	fprintf(fopen("restart.bin", "w"), "%ld\n", sum);
	fprintf(fopen("result.nc", "w"), "%ld\n", sum);
	return 0;
}
