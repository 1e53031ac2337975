/* swell SEED MIB MORE DAYS: it takes MIB, and from a third of its DAYS until two thirds as much MORE. Its log depends on every word of both,
 * and on the start of the file `own`, if there is one. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static uint64_t stir(uint64_t x, uint64_t *words, long count) {
	for (long i = 0; i < count; i++)
		words[i] = x = (x ^ x >> 29) * 6364136223846793005u + words[i] + 1;
	return x;
}

int main(int argc, char **argv) {
	if (argc != 5)
		return 2;
	long words = atol(argv[2]) << 17, more = atol(argv[3]) << 17, days = atol(argv[4]);
	uint64_t x = atol(argv[1]), *field = calloc(words, 8), *late = NULL;
	FILE *log = fopen("log", "w"), *own = fopen("own", "r");
	if (own && !fread(field, 8, words, own))
		return 1;
	for (long day = 0; day < days; day++) {
		if (day == days / 3 && more)
			late = calloc(more, 8);
		if (day == days * 2 / 3)
			free(late), late = NULL;
		x = stir(stir(x, field, words), late, late ? more : 0);
		fprintf(log, "%016llx\n", (unsigned long long)x), fflush(log);
	}
	return fclose(log);
}
