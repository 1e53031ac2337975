/* field SEED STEPS MIB: works on a field of that size, and prints one line. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static uint64_t *field, carry, cells, at;

__attribute__((noinline)) void time_step(void) {
	uint64_t c = carry, i = at;
	for (int n = 0; n < 4 << 20; n++, i = i + 1 < cells ? i + 1 : 0)
		field[i] = c = (c ^ c >> 29) * 6364136223846793005u + field[i] + 1;
	carry = c, at = i;
}

int main(int argc, char **argv) {
	carry = atol(argv[1]), cells = atol(argv[3]) << 17, field = calloc(cells, 8);
	for (int step = 0; step < atoi(argv[2]); step++)
		time_step();
	printf("%016llx\n", (unsigned long long)carry);
}
