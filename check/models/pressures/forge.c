/* forge SEED DAYS: each day it writes machine code and runs it. The code lies across two pages, and now and then is mapped anew,
 * read from a file, patched in place, or run by a child. Its log depends on every instruction. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 8192, TURNS = 300000, ALL = PROT_READ | PROT_WRITE | PROT_EXEC };
static unsigned char *at;

static void put(const void *bytes, int count) { memcpy(at, bytes, count), at += count; }

/* Writes a function of (x, turns), and returns where its constant lies. */
static unsigned char *generate(unsigned char *start, uint64_t x) {
	at = start;
	put("\x48\x89\xf8", 3); /* mov rax, rdi */
	unsigned char *loop = at;
	x |= 1;
	put("\x48\xba", 2), put(&x, 8); /* mov rdx, x */
	for (int i = 0; i < 4; i++) {
		unsigned char by = (x >> 8 * i) % 63 + 1;
		put("\x48\x0f\xaf\xc2\x48\xc1\xc0", 7), put(&by, 1);            /* imul rax, rdx; rol rax, by */
		put(x >> (40 + i) & 1 ? "\x48\x01\xf0" : "\x48\x31\xf0", 3); /* add or xor rax, rsi */
	}
	put("\x48\xff\xce\x75", 4); /* dec rsi; jnz loop; ret */
	put(&(char){loop - at - 1}, 1), put("\xc3", 1);
	return loop + 2;
}

int main(int argc, char **argv) {
	if (argc != 3)
		return 2;
	uint64_t x = atol(argv[1]) * 6364136223846793005u + 1;
	unsigned char *pages = mmap(NULL, SIZE, ALL, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	FILE *log = fopen("log", "w"), *code = fopen("code", "w+");
	for (int day = 0; day < atoi(argv[2]); day++) {
		int how = x >> 32 & 7, ends[2];
		unsigned char *start = pages + 4096 - x % 80;
		uint64_t (*run)(uint64_t, long) = (void *)start;
		if (how == 0)
			mmap(pages, SIZE, ALL, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
		mprotect(pages, SIZE, how < 5 ? ALL : PROT_READ | PROT_WRITE);
		unsigned char *constant = generate(start, x);
		if (how == 1) {
			pwrite(fileno(code), pages, SIZE, 0);
			generate(start, ~x), x = run(x, 9);
			pread(fileno(code), pages, SIZE, 0);
		}
		if (how == 2)
			x = run(x, 9), constant[3] ^= 0x55;
		if (how >= 5)
			mprotect(pages, SIZE, PROT_READ | PROT_EXEC);
		if (how == 3 && !pipe(ends)) {
			if (!fork())
				constant[5] ^= 1, x = run(x, TURNS), write(ends[1], &x, 8), _exit(0);
			read(ends[0], &x, 8), wait(NULL), close(ends[0]), close(ends[1]);
		}
		x = run(x, TURNS);
		fprintf(log, "%016llx\n", (unsigned long long)x), fflush(log);
	}
	return fclose(log) | fclose(code);
}
