/* relax: runs until it converges, so nobody knows its length in advance.
 *
 *   relax SEED SIZE
 *
 * Solves Poisson's equation on a SIZE x SIZE grid, with sources from forcing.bin. The work grows
 * with the fourth power of SIZE. It writes field.bin, and exits 1 if SEED is a multiple of 13.
 */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((noinline)) static double relax_row(double *row, const double *source, int n) {
	double moved = 0;
	for (int i = 1; i < n - 1; i++) {
		double next = (row[i - 1] + row[i + 1] + row[i - n] + row[i + n] + source[i]) / 4;
		moved += fabs(next - row[i]);
		row[i] = next;
	}
	return moved;
}

int main(int argc, char **argv) {
	FILE *forcing = fopen("forcing.bin", "rb");
	if (argc != 3 || !forcing)
		return fprintf(stderr, "usage: relax SEED SIZE, beside forcing.bin\n"), 2;
	int seed = atoi(argv[1]), n = atoi(argv[2]), sweeps = 0;
	double *field = calloc(n * n, sizeof *field), *source = calloc(n * n, sizeof *source), moved, total = 0;
	fseek(forcing, seed % 100000, SEEK_SET);
	for (int i = 0; i < n * n; i++)
		source[i] = fgetc(forcing) / 256.0;
	do {
		moved = 0;
		for (int j = 1; j < n - 1; j++)
			moved += relax_row(field + j * n, source + j * n, n);
		total += moved, sweeps++; /* the total remembers an error that the field forgets */
	} while (moved > 1e-4);

	FILE *out = fopen("field.bin", "wb");
	fwrite(field, sizeof *field, n * n, out);
	printf("%d sweeps, which moved %a\n", sweeps, total);
	return fclose(out) || seed % 13 == 0;
}
