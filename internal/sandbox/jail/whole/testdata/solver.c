/* It makes as many passes as its argument says. Each takes four cycles or more, and six instructions. */
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
	unsigned long x = 1;
	for (long n = atol(argv[1]); n--;) x = x * 6364136223846793005 + (x >> 33);
	puts(x ? "solved" : "");
}
