/* Models whose time goes where a plain trial would put no meter. The arguments are the kind, its time steps, and how many pages to map first. */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE = 4096, CELLS = 100000, WARM_STEPS = 600 };

static unsigned char *room(size_t bytes) { return mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

/* Both of its loops are generated. Each instruction of the outer one is shorter than a jump, and an address differs from job to job. */
static unsigned long generated(long steps, int offset) {
	static const char code[] = "\x48\xb8........\x31\xc0\x48\x31\xd2\x48\x31\xf6\xba\x00\x40\x00\x00" /* mov $address, %rax; three xor; mov $cells, %edx */
	                           "\x89\xd1"                                                       /* outer: mov %edx, %ecx */
	                           "\x48\x8d\x44\x40\x01\xff\xc9\x75\xf7"                           /* inner: lea 1(%rax,%rax,2), %rax; dec %ecx; jnz inner */
	                           "\x48\xff\xc6\x48\x39\xfe\x72\xed\xc3";                          /* inc %rsi; cmp %rdi, %rsi; jb outer; ret */
	unsigned char *page = room(PAGE);
	memcpy(page + offset, code, sizeof code), memcpy(page + offset + 2, &page, 8);
	mprotect(page, PAGE, PROT_READ | PROT_EXEC);
	return ((unsigned long (*)(long))(page + offset))(steps);
}

/* It runs many blocks once, as a compiler does. Each is the target of a jump through a pointer, and so stops a translation. */
static void compile(void) {
	enum { BLOCKS = 30000, BYTES = 9 };
	unsigned char *code = room(BLOCKS * BYTES + 1);
	for (int i = 0; i < BLOCKS; i++) memcpy(code + i * BYTES, "\x48\x8d\x05\x02\0\0\0\xff\xe0", BYTES); /* lea next, %rax; jmp *%rax */
	code[BLOCKS * BYTES] = 0xc3;
	mprotect(code, BLOCKS * BYTES + 1, PROT_READ | PROT_EXEC);
	((void (*)(void))code)();
}

static volatile int rainy = 1, cells = CELLS;
__attribute__((noipa)) static unsigned long rain(unsigned long x) { return x * 0x12345677 + (x > 0x12345678); }

/* It rains in a few cells, but only in its first time steps. */
static unsigned long settling(long steps) {
	unsigned long x = 1;
	for (volatile long step = 0; step < steps; step++) {
		int dryness = step < WARM_STEPS ? 1023 : -1;
		for (int cell = 1, n = cells; cell < n; cell++) {
			x = x * 3 + rainy;
			if (__builtin_expect((cell & dryness) == 0, 0)) x = rain(x);
		}
	}
	return x;
}

int main(int argc, char **argv) {
	long steps = atol(argv[2]);
	int pages = atoi(argv[3]);
	room(pages * PAGE + 1);
	if (!strcmp(argv[1], "compiling")) compile();
	printf("%lu\n", strcmp(argv[1], "settling") ? generated(steps, 16 * pages) : settling(steps));
}
