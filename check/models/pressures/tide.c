/* tide: a large field on which every output depends, and a log that is flushed line by line.
 *
 *   tide SEED MIB SWEEPS
 *
 * Three files and the standard output get small writes in turn, and one is read back, so a write that is lost, doubled or late shows.
 */
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
	if (argc != 4)
		return fprintf(stderr, "usage: tide SEED MIB SWEEPS\n"), 2;
	long cells = atol(argv[2]) << 17, piece = cells / 64;
	uint64_t *field = malloc(cells * sizeof *field), carry = atol(argv[1]);
	FILE *log = fopen("log.txt", "w");
	int shared = open("shared.txt", O_RDWR | O_CREAT, 0644), appended = open("shared.txt", O_WRONLY | O_APPEND);
	for (long i = 0; i < cells; i++)
		field[i] = carry + i;
	for (int sweep = 0; sweep < atoi(argv[3]); sweep++) {
		for (long from = 0; from < cells; from += piece) {
			for (long i = from; i < from + piece; i++)
				field[i] = carry = (carry ^ carry >> 29) * 6364136223846793005u + field[i] + 1;
			FILE *to = carry >> 62 ? log : stdout;
			fprintf(to, "%04x\n", (unsigned)(carry >> 48)), fflush(to);
			if ((carry >> 40) % 8 == 0)
				carry += write(carry >> 63 ? shared : appended, &carry, 1 + (carry >> 50) % 8);
		}
		uint64_t back = 0;
		if (sweep % 16 == 15)
			pread(shared, &back, sizeof back, lseek(appended, 0, SEEK_END) - sizeof back), carry += back;
	}
	printf("%016llx\n", (unsigned long long)carry);
	return 0;
}
