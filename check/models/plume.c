/* plume: a small tracer model that uses files as a real one does.
 *
 *   plume SEED STEPS
 *
 * Reads   forcing.bin   any bytes, shared by all jobs
 *         params        "RATE FAIL_AT HOW": at time step FAIL_AT it fails by HOW (exit, abort or crash); 0 for never
 *         restart.in    optional: the restart.out of an earlier run
 * Writes  restart.out, history/log.txt, and a summary on standard output
 *
 * time_step is the function to name to `twinstep program add`.
 */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

enum { CELLS = 6000, SWEEPS = 40 }; /* restart.out is over 32 KiB, so it travels as a blob */
static double tracer[CELLS], rate;
static FILE *forcing, *history;

static int ascending(const void *a, const void *b) {
	double x = *(const double *)a, y = *(const double *)b;
	return (x > y) - (x < y);
}

__attribute__((noinline)) void time_step(int step) {
	fseek(forcing, step * 4099L % 200000, SEEK_SET);
	double gust = exp(fgetc(forcing) / -256.0);
	for (int sweep = 0; sweep < SWEEPS; sweep++)
		for (int i = 1; i < CELLS; i++) {
			double mixed = 0.9 * tracer[i] + 0.1 * gust * tracer[i - 1];
			tracer[i] = rate * mixed * (1 - mixed); /* chaotic: an error never fades */
		}
	if (step % 8 == 0)
		fprintf(history, "%d %a\n", step, tracer[CELLS / 2]), fflush(history);
}

int main(int argc, char **argv) {
	char how[16];
	int fail_at;
	FILE *params = fopen("params", "r"), *restart = fopen("restart.in", "rb");
	forcing = fopen("forcing.bin", "rb");
	if (argc != 3 || !forcing || !params || fscanf(params, "%lf %d %15s", &rate, &fail_at, how) != 3)
		return fprintf(stderr, "usage: plume SEED STEPS, beside forcing.bin and params\n"), 2;

	srand48(atol(argv[1]));
	if (restart && fread(tracer, sizeof tracer, 1, restart) != 1)
		return 2;
	for (int i = 0; i < CELLS; i++)
		tracer[i] = (tracer[i] + drand48()) / 2;
	mkdir("history", 0755);
	history = fopen("history/log.txt", "w");

	for (int step = 1; step <= atoi(argv[2]); step++) {
		time_step(step);
		if (step != fail_at)
			continue;
		fprintf(stderr, "unstable at step %d\n", step);
		if (!strcmp(how, "abort"))
			abort();
		if (!strcmp(how, "crash"))
			*(volatile int *)NULL = 1;
		return 1;
	}

	FILE *out = fopen("restart.out", "wb");
	fwrite(tracer, sizeof tracer, 1, out);
	qsort(tracer, CELLS, sizeof *tracer, ascending);
	printf("median %.17g\n", tracer[CELLS / 2]);
	return fclose(out);
}
