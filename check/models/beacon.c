/* beacon: a long run that prints as it goes.
 *
 *   beacon SEED LINES
 *
 * Each line takes about a tenth of a second, and depends on all the work before it.
 */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((noinline)) static uint64_t stir(uint64_t x) {
	for (int i = 0; i < 10000; i++)
		x = (x ^ x >> 29) * 6364136223846793005u + 1;
	return x;
}

int main(int argc, char **argv) {
	if (argc != 3)
		return fprintf(stderr, "usage: beacon SEED LINES\n"), 2;
	uint64_t x = atol(argv[1]);
	for (int line = 1; line <= atoi(argv[2]); line++) {
		for (int i = 0; i < 5000; i++)
			x = stir(x);
		fprintf(line % 50 ? stdout : stderr, "line %d: %016llx\n", line, (unsigned long long)x);
		fflush(stdout);
	}
	return 0;
}
